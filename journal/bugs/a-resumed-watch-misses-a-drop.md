# A watch that is resumed across a reset misses the drop of its table (open)

- **Found by** an independent check of nine seats.
- **How it showed.** A table was dropped and made again, and then five seats lost power. An HTTP watch that was resumed with `after` got `reset` and the new table's changes, but no `dropped`. That was one of 1,621 watches.
- **Likely cause.** A new watch knows its table only by name, and nodes forget at a reset which table had a name before. A Java watch that stays open knows the table's id, and does end.
- **Fix.** None was tried.
- **Test.** `WatchedSchemaTest.soDoesANewWatchThatResumesFromAVersionOfThatTable`, which is expected to fail.
