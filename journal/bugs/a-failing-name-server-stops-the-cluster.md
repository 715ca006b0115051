# A failing name server turned a short cut into an outage

- **How it showed.** While the name server answered SERVFAIL, a cut of 3 s stopped the cluster until the names were back. With a slow one, a failover did much the same.
- **Cause.** `HostNames` replaced a good answer with none, and every new connection waited for a look-up. The client's limit of 3 s for a welcome included that wait.
- **Fix.** A name keeps its last good addresses. It has one look-up at a time, in the background, which a connection waits for only during its first 50 ms. A name that has never resolved gets 10 s. A client looks up every seat when it first hears of it, so that a failover needs no name server.
- **Cost.** If a name has moved and its look-up takes over 50 ms, one attempt goes to the old address. The status calls a seat silent, and not unresolved, if its name has resolved before.
- **Test.** `HostNamesTest.aNameKeepsItsLastGoodAddressesWhileTheNameServerFails` and `aSilentNameServerIsNotWaitedForAndItsLateAnswerCounts`, in the client
