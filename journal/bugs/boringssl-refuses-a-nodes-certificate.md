# BoringSSL refused the certificates of other nodes

**Found by** reading the new handshakes, and then starting three nodes with each of several types of key. No release had it.

**How it showed.** An Ed25519 authority had signed P-256 node keys. The nodes became ready, but a table could be made over HTTP through none of them, and the logs said "General OpenSslEngine problem".
Beside two nodes of 0.5.0, such a node did not become ready. Both worked with a P-256 authority.

**Cause.** A node chose BoringSSL for its clients by its own key alone. But two kinds of caller among those clients showed a node's certificate: a node that passes on HTTP requests or a detour, and a peer of 0.5.0.
That handshake takes no Ed25519 or Ed448 signature, and no Ed25519 or P-521 key of the caller's.

**Fix.** A node that calls as a client shows no certificate, since only its token counts. The seat's port uses BoringSSL only if every key in the node's chain and among its authorities is RSA, P-256 or P-384.
[One case is left](an-old-peer-with-an-unusual-key-is-refused.md).

**Cost.** Under an unusual authority, a client's handshake costs what it did in 0.5.0.

**Test.** `KeyTypesTest`, of which four cases failed without the fix.
