# A grant of more rights ended that credential's HTTP requests

**Found by** independent tests of the clients and of the commands.

**How it showed.** On a healthy cluster every write in flight got `unknown_outcome`, and watches ended with a final error.

**Cause.** A node closed its client for a credential at any change of it.

**Fix.** That client takes no new requests, and closes when its last has ended. Meanwhile the nodes make it connect again and judge it anew, as they do any client.

**Test.** `SecuredClusterTest.aWatchOverHttpOutlastsAWiderGrantAndEndsWithItsToken`.

**Cost.** After a revocation, a request in flight ends at its deadline and not at once.
