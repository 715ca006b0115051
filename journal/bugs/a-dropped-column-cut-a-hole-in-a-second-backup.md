# A dropped column cut a hole in a second continuous backup

- **Found by** an independent test of the upgrade.
- **How it showed.** At feature level 5, one of two followers was stopped while a column was dropped, and then got a gap. With nodes of 0.6.0 it got none.
- **Cause.** [Dropped values](a-new-backup-read-dropped-values.md) went only to a follower that was listed as lacking them. Below level 6 all followers share one entry, and so do a credential's followers of 0.6.0.
- **Fix.** They go to any credential whose first follower had begun by then, which the cluster now stores. Below level 6 it can store no such thing, so there any listed follower opens them to every `backup:*` credential, as in 0.6.0.
- **Cost.** Up to 20 bytes of the log's outline for each such credential.
- **Test.** `DropsAndBackupsTest.aDroppedColumnCutsNoHoleInAFollowerThatSharesItsId`
