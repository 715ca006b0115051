# Copies of a keyed request that came at once got `unknown_outcome`

**Found by** an independent test of the clients.

**How it showed.** Three clients sent the same 50,000 keyed writes to a healthy cluster.

**Cause.** A copy that finds a record with no version yet opens a watch, and gave up when its connection had its limit of watches.

**Fix.** It then reads the record again until its deadline, since the first copy is about to note the version (`KeyedCall.awaitNote`).

**Test.** `KeyedCallTest.aCopyThatCanOpenNoWatchWaitsForTheFirstToNoteItsVersion`.

**Cost.** When the version is really lost, the error comes at the deadline and not at once.

Since 0.8.0 no cluster runs below feature level 6. This code and its tests are gone.
