# A watch was not told that the disks had gone back

- **How it showed.** In the simulator every seat booted from a snapshot, with no `--disk-restored`. A watch that had delivered a lost commit got only a reset, which says that it missed nothing.
  If the epoch was used again, it also skipped the new history's changes up to its own position. A watch of several tables could stay silent altogether.
- **Cause.** A read of the change log named only a version, and a version names no history.
- **Fix.** The change log lists its epochs, each with its random id and its last disk index. A watch notes the id and the highest disk index that it may know of, and sends them with each read. It gets a gap if the log lacks the epoch, has another of that number, or ends it sooner.
  The index comes from the node that starts the watch, so rows that were listed before its first change are covered too.
- **Not chosen.** Looking up the last delivered change misses a watch that has had none. A gap after every power cut would end the use of the change log.
- **Cost.** One disk entry after each reset, and about 25 bytes for each epoch and each read.
- **Tests.** `ChangeLogTest.soItDoesIfNobodyHasToldTheNodes` and the one after it, and the last three of `TwoHistoriesTest`.

## What a bare version cannot tell

A new watch has only its version. It gets the gap if this history skipped that epoch. Otherwise there is a twin run with the same disks: the power went at the moment of the snapshots, and only memory commits lay between them and that version.
That watch must get no gap. So this case stays under the assumption that restored disks are declared.
