# No backup could be taken while every disk was full

- **Found by** an independent test of the backups.
- **How it showed.** `twinlog backup` said that the lock manager did not answer, though every row could be read.
- **Cause.** Only a ready node served one, and its checkpoint needs a flush and new files.
- **Fix.** A node whose disk refuses writes sends the rows of a snapshot, and then the writes that its tables did not take. The command makes the checkpoint from those.
- **Cost.** Such a node keeps the refused writes in its heap until it reopens its files. The limit on unwritten entries bounds them.
- **Test.** `RestoreTest.aStoreThatRefusesWritesGivesABackupThatHasThem`, `BackupSourceTest.aNodeWithAFullDiskGivesItsRows`
