# An ID that Artemis assigned was live twice

An independent test with real brokers found it. A client came back to another broker with its assigned ID, and both connections stayed.

**Cause.** The plugin registered one made-up ID, and Artemis made up another.

**Fix.** The plugin writes its ID into the CONNECT, and has Artemis announce it.

**Test.** `ClusteredBrokersTest.anAssignedIdIsLiveOnce`.
