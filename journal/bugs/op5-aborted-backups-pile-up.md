# Backups that were broken off went on working side by side

- **Found by** a review, and an independent test of the commands.
- **How it showed.** Twenty backups that got SIGTERM in turn made tables of 590 MiB take 7,129 MiB.
- **Cause.** The store's work cannot be broken off, and the next backup began its own at once.
- **Fix.** A backup waits for the store to finish with the one before. The same test then took 1,490 MiB.
- **Test.** `BackupSourceTest.backupsThatAreBrokenOffDoNotEachReadTheTables`
- **Cost.** That wait.
