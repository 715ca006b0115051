# One wrong wall clock expired every disk row

**Found by** an independent test of power cuts.

**How it showed.** One of three nodes booted with its clock a year ahead. When it became the lock manager after the reset, every disk row with a time to live was deleted. Rows written under a slow clock went at the next start.

**Cause.** A new epoch took its time from the lock manager's own wall clock, plus a lead in the schema that had been measured against one wall clock too.

**Fix.** At feature level 4 the disk log stores the cluster's time, and a new epoch goes on from it (`TimeKeeper`, `StoredTime`). The time between was first counted by a majority of the wall clocks, and is now
[counted by the machines' uptimes](t1-most-clocks-come-back-ahead.md). That is decided once, before any row gets a deadline, since a later jump would make the new rows early.

**Test.** `ExpiryTest.oneClockThatComesBackAYearAheadChangesNothing`, `rowsThatWereWrittenUnderASlowClockLastWhenItComesBackRight` and `anOutageThatNoMachineSawMakesRowsLateAndIsNotCountedLater`.

**Cost.** A new question between nodes, a new disk entry, and a new key in the table store.

**What is left.** A reset [below level 4](t1-folders-of-0-4-have-no-time.md) still goes by a wall clock.
