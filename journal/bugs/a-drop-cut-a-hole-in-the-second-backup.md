# A drop cut a hole in the continuous backup that was behind

- **Found by** an independent test of the backups.
- **How it showed.** With two followers, one that was stopped for ten seconds got a gap at the drop of an index.
- **Cause.** The cluster kept one version for all followers, and deleted the dropped changes once any had passed them.
- **Fix.** From feature level 6 it keeps one for each of up to 64 folders, while the change log reaches it.
- **Cost.** A new form of the log's outline. A follower that is given up holds dropped changes until the retention has passed.
- **Test.** `ChangeLogTest.theyStayForTheFollowerThatIsFurthestBehind`, `SeededBackupTest`
