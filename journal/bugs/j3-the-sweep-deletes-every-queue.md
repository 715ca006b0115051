# The manual's sweep deleted every disk queue after a reset

**Found by** an independent test of brokers.

**How it showed.** A job noted `db.epoch()` straight after connecting, and swept in that epoch after a reset.

**Cause.** `epoch()` was zero before the first answer, and zero stands for any epoch.

**Fix.** `epoch()` never gives zero: until a node has told of one, it is a blocking call. `lastKnownEpoch()` is the form that never waits. `reregister` refuses zero. `inEpoch(0)` keeps the meaning that its Javadoc gave it, since no call yields a zero any more.

**Test.** `CallersMistakesTest.noEpochIsGivenOrTakenBeforeANodeHasToldOfOne` and `ClientTest.aClientThatHasJustConnectedGivesTheClustersEpoch`.

**Cost.** A first `epoch()` can wait, or throw as any call does.
