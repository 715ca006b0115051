# A backup waited without end on a node whose disk hung

- **Found by** two independent tests of the commands.
- **How it showed.** It said "is checking its tables" for 96 s, long after that node had reported its stall. If only reads hung, and the node had no others, it reported none.
- **Cause.** A hung store reports no fault, and the command took any answer of the node for progress. The check of the tables is too long to be timed as a read.
- **Fix.** At each of the command's looks the node reads one byte of its tables at random, as a timed read. It ends the backup once it has been unready at ten looks in a row, with nothing answered between. The command then turns to another.
- **Tests.** In `BackupSourceTest`: `aBackupEndsOnceItsNodeHasLongBeenUnready` and `aBackupThatWaitsMakesItsNodeNoticeThatReadsHang`.
- **Cost.** An outage of 10 s while the tables are checked makes the backup begin again.
- **A lead that did not show.** A joiner whose source hung while it made the checkpoint turned to another, and was ready after 22 s.
