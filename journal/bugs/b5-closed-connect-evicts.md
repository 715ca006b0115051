# A CONNECT whose socket had closed evicted the device's next connection

An independent test with real brokers found it. A paused broker woke, and admitted the CONNECTs of devices that had moved on.

**Cause.** The admission was sent as soon as the packet was read, before the close behind it, and was dated from then.

**Fix.** The ID is taken only after a round trip, and only if the socket is open. `Registry.arrive` dates the admission from the CONNECT.

**Test.** `ClusteredBrokersTest.aClientThatSendsAndLeavesIsHeardButDisplacesNobody`, and `RegistryTest.aDeviceThatArrivedLongAgoDoesNotDisplaceItsNextConnection`.
