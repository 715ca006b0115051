# After a restore a broker refused everyone

An independent test with real brokers found it. Only a restart helped.

**Cause.** A restored cluster has a new id, and the plugin kept its client, which is tied to the old one.

**Fix.** `Store` makes a new client when the nodes have turned it away as incompatible.

**Test.** `ThreeBrokersTest.aBrokerAdmitsAgainOnceItsNodesHaveBecomeAnotherCluster`.
