# An older command's backup of full disks crashed the restored nodes

- **Found by** an independent test of the operator's tools.
- **How it showed.** The command of 0.7.0 backed up a cluster of 0.8.0 whose disks were full. The restore succeeded, and the nodes ended at their first commit.
- **Cause.** With full disks the command makes the checkpoint from rows, and settles the waiting commits itself. That release wrote the head anew without the count of commits that had shared an entry, so new commits got disk indexes of settled ones.
- **Fix.** A node gives its rows only to a command that knows the cluster's level. A restore mends the count in such a backup. The command of 0.8.0 is now told level 7 at most, as earlier ones are told theirs.
- **Cost.** While every disk is full, an older command can take no backup.
- **Test.** `BackupSourceTest.onlyACommandThatKnowsTheClustersLevelGetsTheRowsOfAFullDisk`, `BackupTablesTest.aRestoreMendsTablesWhoseCommitsAreAheadOfTheirLog`.
