# A peer of 0.5.0 with an unusual key was refused by a node with a usual one

**How it showed.** A node of 0.6.0 and its authority had P-256 keys, and two nodes of 0.5.0 had Ed25519 or P-521 keys. The first did not become ready, and logged "it claims to be a node, but has no node's certificate" or a TLS alert.

**Cause.** A peer of 0.5.0 cannot be told from a client before its handshake, so [BoringSSL served it](boringssl-refuses-a-nodes-certificate.md). The node guessed the other's type of key from its own files.

**Fix.** Until a node knows that the feature level is 5, it serves every caller as a possible peer, with the JDK. From then on, a caller that does not ask as a peer is a client, and is asked for no certificate.
The guess is gone, and clients share one TLS context with HTTP.

**Cost.** During an upgrade, and until a starting node has read its level, a client's handshake costs what it did in 0.5.0.

**Test.** `KeyTypesTest.aPeerIsKnownWithAnyKeys`.
