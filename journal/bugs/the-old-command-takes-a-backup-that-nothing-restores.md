# The command of 0.5.0 took a backup that nothing could restore

- **Found by** an independent test on real processes.
- **How it showed.** `twinlog backup` of 0.5.0 succeeded against a cluster at level 5, as a nightly job would after an upgrade. `restore` then said that the file "is not a Twinlog backup".
- **Cause.** That command writes the cluster's level in its own form of the first line. Since [the level got a checksum](a-backups-level-has-no-checksum.md), the reader knew only the new form for level 5.
- **Fix.** The reader takes both forms. A backup that has a position in the change log counts as level 5, so damage to the plain line cannot lower it.
- **Tests.** `RestoreTest.aFirstLineWithoutAChecksumHasNoSayInTheLevel`.
