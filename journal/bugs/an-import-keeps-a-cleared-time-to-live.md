# An import kept a time to live that a later line cleared

**Found by** an independent test of the commands.

**How it showed.** A file had a key with `$ttlMs` 1500, and then with an empty cell. The row expired.

**Cause.** A null there was dropped as the line was read, if the table had no expiry when the import began.

**Fix.** It is dropped only as its batch is sent, and only while neither the table nor the file has had a time to live.

**Cost.** None.

**Test.** `ExportImportTest.aLaterLineClearsTheTimeToLiveOfAnEarlierOne`.
