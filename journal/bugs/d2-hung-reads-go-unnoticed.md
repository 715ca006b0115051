# Hung reads went unnoticed

- **Found by** an independent test of storage.
- **How it showed.** A lock manager whose reads hung stayed in place, and transactions on uncached disk rows never committed.
- **Cause.** `DiskMember.stalled` watched only writes.
- **Fix.** A store tells how long its oldest read has been running. Past ten times the limit for a flush, the disk counts as stalled, and the lead moves.
- **Test.** `FailingDisksTest.aLeaderWhoseReadsHangIsReplaced`
- **Cost.** At first [a single scan of ten seconds](a-long-scan-moves-the-lead.md) also moved the lead.
