# Two backups to one file shared a draft

- **Found by** an independent test of the commands.
- **How it showed.** One of two overlapping backups exited with 0, and its file could not be restored.
- **Cause.** Both used `NAME.partial`. The later one replaced it, and the earlier one renamed that unfinished file.
- **Fix.** Each has a draft of its own, and the one that ends second fails because the file exists.
- **Test.** `RestoreTest.aBackupThatOverlapsAnotherToTheSameFileLeavesItWhole` and `aBackupNeverReplacesOneThatWasFinishedMeanwhile`
- **Drafts that were left.** A backup that got SIGKILL then left its draft for good. A draft is now a locked folder, and the next backup beside it deletes any that is unlocked: `RestoreTest.aBackupDeletesTheDraftOfOneThatWasKilled`.
