# A gap or a reset took a watch past the drop of its table

- **Found by** an independent test of [identities](../identities.md). The case of a reset was a known limit of them.
- **How it showed.** A table was dropped and made again. An HTTP watch from a version that had left the history got `gap` with the newest version, and then `dropped`. A reader that resumed from either line followed the new table. In the simulator, a node that had missed the drop did the same with `reset`.
- **Cause.** The client judged the table by what the node had said when the watch began, and learned of the drop only after it had passed the later version on.
- **Fix.** A node sends its schema before it ends a watch, and at a gap the client looks for its table there. At a reset, a client whose node still has the old epoch's schema starts the watch once more from its old version, and tells nothing until that is answered. If the table is gone, the gap keeps the old version.
- **Cost.** A reset costs each open watch one more round trip, and the watch hears of it only once the new epoch has a lock manager.
- **An attempt that failed.** Starting again at every level delayed the news of a reset at level 4 too, and two tests of the client failed. [Nothing is gained there](a-drop-below-level-5-is-forgotten.md).
- **Test.** `WatchedSchemaTest`: `aReaderThatLeavesAtAResetDoesNotComeBackToTheNextTable` and `norDoesOneThatLeavesAtAGap`.
