# `recover` missed a dispute that the tables had not flushed

**Found by** an independent test of disks, copies and eras.

**How it showed.** Two seats differed, and were stopped. `recover` accepted the wrong one without `--accept-disputed-rows`.

**Cause.** It reads the disputes from the tables, which are flushed only every 24 MB.

**Fix.** A write that changes the disputes is flushed.

**Cost.** One flush at each such change.

**Test.** `DisputeTest.aDisputeReachesTheTablesFilesAtOnce`.
