# Folders that two releases restored founded one cluster with different rows

- **Found by** an independent test of the commands.
- **How it showed.** Only the new command added the row that holds the credentials. One node then refused every token, and `credentials confirm` did not help.
- **Cause.** Founders compare the cluster and the index that their tables came from, which that row did not change.
- **Fix.** A restore that adds the row also changes that cluster's id in its copy. Founders of either release then see two backups, and say so.
- **Test.** `RestoreTest.tablesWhoseCredentialsAreHeldDoNotPassForTheBackupsOwn`
- **Cost.** A backup with credentials must be restored by one release on every seat.
