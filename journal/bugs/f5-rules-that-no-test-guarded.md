# No test guarded the row cache's gate, or a bucket's second look at the directory

- **Found by:** a review that deleted lines and ran the tests.
- **How it showed:** All tests passed without the six bare `gate.shut()` lines of `DiskRows` and `AbsentKeys`, and without the second read of the directory in `Cursor.readBucket`.
- **Cause:** The simulator's workers never run during a step of the loop, and the race in `readBucket` lies between two adjacent loads.
- **Fix:** The code was right. `readBucket` now takes the directory's first answer as an argument, so that a test can let time pass after it.
- **Test:** Five tests of `DiskRowsTest`, whose names end in `AtTheGate`, check that what workers see is unchanged when the gate shuts. `BucketRacesTest.aBucketIsNotTrustedOnceItsSegmentHasPassedToAnotherTable`. Each of the seven deletions makes one of them fail.
