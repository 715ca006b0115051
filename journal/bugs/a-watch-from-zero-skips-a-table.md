# A watch from version 0.0 skipped the changes of a dropped table

- **Found by** an independent test of [identities](../identities.md), before any release had the bug.
- **How it showed.** A table was written, dropped and made again in one epoch. A watch with `after=0.0` got `reset` and `dropped`, with neither the write nor a gap between them. Release 0.5.0 gave the write.
- **Cause.** The watch was tied to the newest table of that name at its reset. It then resumed from the epoch's start, where the name meant the first one.
- **Fix.** A node names no table for a watch from epoch zero.
- **Cost.** None.
- **Test.** `WatchedSchemaTest.aWatchFromVersionZeroGetsTheChangesOfTheEpochsFirstTable`
