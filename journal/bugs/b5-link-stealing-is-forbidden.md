# The plugin took IDs over although `allowLinkStealing` was false

An independent test with real brokers found it. The first connection was closed.

**Cause.** The plugin did not read the setting.

**Fix.** On such an acceptor the admission aborts if the ID has an owner, on any broker.

**Test.** `ClusteredBrokersTest.whereLinksMayNotBeStolenTheFirstConnectionStays`.

**Cost.** There, the IDs of a dead broker are refused until its lease has ended.
