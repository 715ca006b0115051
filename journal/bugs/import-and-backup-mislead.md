# `import` hid repeated keys, and `backup --to -` made a file

- **How it showed.** An import said "5 rows imported" when four overwrote each other. A backup to `-` made a file of that name, and one to a missing folder named a temporary file in its error.
- **Cause.** Nothing looked for these.
- **Fix.** An import keeps a hash of each of its first 2.5 million keys, and reports the repeats with the first one's line. `-` is standard output, by way of a temporary file, so that a failover can still start the copy again. A missing folder is named before anything is copied.
- **Not chosen.** Asking the cluster for each row's predecessor. That cannot tell a row of the file from one that was there before.
- **Cost.** One MD5 for each imported row, and up to 32 MiB. A piped backup needs its size in the temporary folder.
- **Test.** `ExportImportTest.anImportSaysWhenItsRowsOverwriteEachOther` and `aBackupToStandardOutputCanBeRestored`
