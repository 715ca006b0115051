# One wrong wall clock expired every disk row

**Found by** an independent test of power cuts.

**How it showed.** One of three nodes booted with its clock a year ahead. When it became the lock manager after the reset, every disk row with a time to live was deleted. Rows written under a slow clock went at the next start.

**Cause.** A new epoch took its time from the lock manager's own wall clock, plus a lead in the schema that had been measured against one wall clock too.

**Fix.** At feature level 4 the lock manager asks every seat for its wall clock four times a second, while any disk table has rows that expire (`WallClocks`). The disk log stores the cluster's time, and its lead over the time on which a majority agree within a minute (`TimeKeeper`, `StoredTime`). A new epoch goes on from the stored time, and adds the time between only if a majority agreed then and agrees now. That is decided once, before any row gets a deadline, since a later jump would make the new rows early.

**Test.** `ExpiryTest.oneClockThatComesBackAYearAheadChangesNothing`, `rowsThatWereWrittenUnderASlowClockLastWhenItComesBackRight` and `clocksThatDisagreeMakeRowsLateAndTheTimeLeftOutIsNotCountedLater`.

**Cost.** A new question between nodes, a new disk entry once a minute, and a new key in the table store. After a reset, writes with a time to live wait one round trip, or up to 3 s if the clocks disagree and a seat is silent. Without agreement, disk rows are late by the outage and up to a minute.

**What is left.** Clocks that are [all ahead together](t1-most-clocks-come-back-ahead.md), as the only clock of a cluster of one seat may be, cannot be told from a long outage. A reset below level 4, such as the first start after a full stop and upgrade, still goes by one clock.
