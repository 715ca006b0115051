# A bad MANIFEST spread by checkpoint and backup

- **Found by** an independent test of storage.
- **How it showed.** One bad bit in a follower's `MANIFEST` cost the node that copied its tables its vote, and ended the cluster. A backup from it exited with 0 and could not be restored.
- **Cause.** Only `.sst` files were verified, and a copy replaced the sound tables before it had been opened.
- **Fix.** A copy is opened before it replaces anything, and a backup's checkpoint before it is served. Each checkpoint has a `SYNCED` mark, so a `MANIFEST` whose damage looks like a torn tail does not pass for an older database.
- **Test.** `DamageTest.aCopyThatCannotBeOpenedReplacesNothing` and `noBackupIsMadeOfTablesWhoseListOfFilesIsDamaged`
- **Cost.** One more read-only opening for each copy and backup.
