# An ID whose row was deleted was live twice

An independent test with real brokers found it. After an operator deleted a device's row, another connection took the ID and both stayed.

**Cause.** Only a takeover leaves a notice, and a broker never looked at a row again.

**Fix.** `Audit` reads the broker's rows in rounds, and has any that is missing or another's checked as after a gap. A watch on the whole table would send every admission of the cluster to every broker.

**Test.** `RegistryRowsTest.anIdIsLiveOnceAfterItsRowOrTableWasRemoved`.

**Cost.** Up to four reads a second for each broker. With 200,000 connections a round takes 205 s, so deletes are [now watched as well](a-deleted-row-is-found-late.md).
