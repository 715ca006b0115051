# Freeing the leader's disk first stopped memory transactions

- **Found by** an independent test of storage.
- **How it showed.** With all disks full, freeing the lock manager's stopped every commit.
- **Cause.** It reopened its files at once, which ends its member of the disk log, and no election could flush.
- **Fix.** Nodes report whether their disks refuse writes. A mended one keeps its old member until a majority could flush.
- **Test.** `FailingDisksTest.memoryCommitsGoOnWhenOnlyTheLeadersFullDiskIsFreed`
- **Cost.** One more field in each report.
