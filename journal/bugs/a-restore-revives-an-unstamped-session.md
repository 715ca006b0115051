# After a restore, an ended session that had no stamp was resumed

**How it showed.** A clean start on another broker ended a session from before the adapter. After a restore of a backup that had this clean start, the device resumed the session.

**Cause.** A restored mark was dropped, [since it might meet a later session](a-restored-mark-ends-a-new-session.md), and only a stamp could then show that a session had ended.

**Fix.** Sessions are stamped when their broker joins, and restored marks stay. A later session has a later stamp, which outranks the mark.

**Cost.** A broker that keeps no stamps has the same row and the same answer for an ended session and for one that began after the backup. It is told to discard either. The marks of release 0.6 have no time, and are still dropped.

**Test.** `SessionsTest.aSessionThatEndedBeforeARestoreStaysEndedThoughItHadNoStamp`; `adapters/test/older-sessions.test.js`.
