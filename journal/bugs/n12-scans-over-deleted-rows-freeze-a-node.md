# Scans over rows that were just deleted froze a node

- **Found by:** an independent test of load.
- **How it showed:** 9,000 scans across 49,000 disk rows that had just been deleted kept the lock manager silent until it was deposed.
- **Cause:** A scan steps over each recent delete, and nothing counted those.
- **Fix:** They count as work, and a run that has stepped over 250,000 gets `overloaded`. The deletes are forgotten soon after they reach the table store, so the client's retry succeeds.
- **Test:** `RunsTest.aRunStepsOverOnlySoManyRowsThatWereJustDeleted`
