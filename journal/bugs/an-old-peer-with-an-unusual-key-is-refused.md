# A peer of 0.5.0 with an unusual key is refused by a node with a usual one

**How it shows.** A node of 0.6.0 and its authority have P-256 keys, and two nodes of 0.5.0 have Ed25519 or P-521 keys. The first does not become ready, and logs "it claims to be a node, but has no node's certificate" or a TLS alert.
The same mix of keys works if all nodes are of either release.

**Cause.** A peer of 0.5.0 cannot be told from a client before its handshake, so [BoringSSL serves it](boringssl-refuses-a-nodes-certificate.md). Nothing in the node's own files tells it of the other's key.

**A fix** could serve clients with the JDK until the feature level is 5. It was not built. A node that has just started would have to learn its level before the crowd of its clients comes back.

**Test.** `KeyTypesTest.aPeerOfRelease05IsKnownIfOnlyItsOwnKeyIsUnusual`, which is expected to fail.
