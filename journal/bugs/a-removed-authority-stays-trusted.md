# An authority that had left `ca.pem` stayed trusted

- **How it showed.** A running client sent its token, on new connections, to a node of the removed authority. It also kept its open connections to that node.
  A node admitted a peer of that authority whose handshake had begun before the change.
- **Cause.** The client read the file only when a node showed a certificate, and a resumed TLS session shows none. A node checked its peers again only at the moment of the change.
- **Fix.** In the client, and so in commands and the broker's plugin, each content of the file has a TLS context of its own (`TrustFile`), as it had in nodes and replicas. A helper thread reads the file once a second while any connection has traffic.
  A connection checks its node's chain again at its next read or write after a change. A node checks a peer at the end of the handshake if the authorities changed during it.
- **An option that lost.** Invalidating the cached sessions at a change leaves a race: a handshake that is under way stores its ticket afterwards.
- **Cost.** One reading of the clock for each read and write of a TLS socket. After any change of the file, the next handshake with each node is a full one. A context that the program made itself is not followed.
- **Tests.** `SocketTest.anOpenConnectionEndsWithItsAuthority`, and in `SecuredPortTest`, `aClientResumesNoSessionOfAnAuthorityThatItHasDropped` and `aHandshakeThatBeganBeforeItsAuthorityWasDroppedAdmitsNoNode`.
  `droppingAnAuthorityEndsTheConnectionsOfItsNodes` also checks that such a peer does not get back in, which held before.
