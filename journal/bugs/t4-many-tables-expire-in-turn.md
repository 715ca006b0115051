# Disk tables expire one after another

**Open.** No fix has been tried.

**Found by** an independent test of the core.

**How it shows.** 400 disk tables each had one row that fell due at the same moment. The last went 2.2 to 4.1 s late. With the 400 rows in one table it went 0.2 to 0.55 s late. None went early.

**Likely cause.** Every table's first delete takes the same one of [the eight notes](t4-disk-rows-expire-too-slowly.md), and keeps it locked until its commit is published.

**Test.** `ExpiryTest.theRowsOfManyDiskTablesGoTogether` is expected to fail.
