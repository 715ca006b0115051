# An older release took a restored folder for a failed disk

- **Found by** an independent test of the operator's tools.
- **How it showed.** Started on a folder that a later release had restored, 0.7.0 set the tables aside.
- **Cause.** Only a running node marked the folder with its format.
- **Fix.** A restore marks it by the backup's level, before any store is in place.
- **Cost.** None.
- **Test.** `RestoreTest.theFolderIsMarkedWithTheLevelOfTheBackup`.
