# A CONNECT that Artemis took long over evicted the next one

An independent test with real brokers found it. With a slow LDAP module, a device gave up, connected again, and was closed by its own first try.

**Cause.** The plugin took Artemis to be done with a closed connection after a second.

**Fix.** It waits until Artemis's queue for that connection is empty, and has ended the session itself.

**Test.** `ClusteredBrokersTest.aSlowConnectThatWasGivenUpDoesNotEvictTheNext`.
