# Disk tables expired one after another

**Found by** an independent test of the core.

**How it showed.** 400 disk tables each had one row that fell due at the same moment. The last went 2.2 to 4.1 s late. With the 400 rows in one table it went 0.2 to 0.55 s late. None went early.

**Cause.** An expiry writes a note, by which a watch knows it. Every table's first delete took the same note, and kept it locked until its commit was published.

**Fix.** The note is written without a lock, since nothing reads it. So one note serves all. On real processes the last of the 400 rows then went 0.29 to 0.43 s late.

**Test.** `ExpiryTest.theRowsOfManyDiskTablesGoTogether`.

**Cost.** Many tables that are behind can now fill the disk log together. There they take turns with the clients as one caller.
