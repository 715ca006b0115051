# A watch that was resumed across a reset missed the drop of its table

- **Found by** an independent check of nine seats.
- **How it showed.** A table was dropped and made again, and then five seats lost power. An HTTP watch that was resumed with `after` got `reset` and the new table's changes, but no `dropped`. That was one of 1,621 watches.
- **Cause.** A new watch knew its table only by name, and a node forgot which table had a name before whenever it lost its memory. So the same happened with no reset, on a node that had restarted: the watch got `gap` and then the new table.
- **Fix.** From feature level 5 a table's [identity](../identities.md) says when the last table of its name was dropped. A node that starts a watch from before that says so (`WatchTarget`), and the client ends the watch with a gap and `dropped` unless another node still has the old table's changes.
  The gap has the old version, so a reader that resumes from it is told again.
- **Test.** `WatchedSchemaTest`: `soDoesANewWatchThatResumesFromAVersionOfThatTable` and `andOneOnANodeThatHasRestartedSinceTheDrop`. `aWatchThatMissedNoDropOfItsTableGoesOnAfterAReset` guards against a false `dropped`.
- **Cost.** Nodes keep tombstones of the last 256 drops. A drop below level 5 [leaves none](a-drop-below-level-5-is-forgotten.md).
