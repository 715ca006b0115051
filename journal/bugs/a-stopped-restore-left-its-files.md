# A stopped restore left its files, and a pipe was called no backup

- **Found by** an independent test of the backups.
- **How it showed.** After SIGTERM, `twinlog-restore*` stayed in the temporary folder. `--from <(…)` said "not a Twinlog backup".
- **Cause.** The shutdown hook deleted once, while the restore went on making files. The reader assumed a plain file.
- **Fix.** The hook deletes until the restore has ended, and no table is made after it. Anything but a plain file is refused as such.
- **Test.** `TableRestoreTest.aRestoreThatWasStoppedMakesNoTable`, `RestoreTest.aPipeOrDeviceIsRefusedAsSuch`. The race with the signal has no test in the project.
