# A backup waited without end on a node whose disk hung

- **Found by** an independent test of the commands.
- **How it showed.** It said "is checking its tables" for 96 s, long after that node had reported its stall.
- **Cause.** A hung store reports no fault, and the command took any answer of the node for progress.
- **Fix.** The node ends the backup once it has been unready at ten of the command's looks in a row, with nothing answered between. The command then turns to another.
- **Test.** `BackupSourceTest.aBackupEndsOnceItsNodeHasLongBeenUnready`
- **Cost.** An outage of 10 s while the tables are checked makes the backup begin again.
