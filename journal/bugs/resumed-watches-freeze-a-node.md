# Watches that resumed over large deletes froze node after node

**Found by** an independent test of the core.

**How it showed.** A thousand watches of an empty table resumed from before 200 rows of 1 MB were deleted. The lock manager was deposed, and then the next.

**Cause.** For each watch the loop copied every record of the history with its replaced rows, also while it searched for the start, and counted only the entry.

**Fix.** The search and the catching up read only a record's head. The replaced rows are copied if the entry writes the watched table, and then count towards the pass's limit.

**Test.** `WatchCatchUpTest`.

**Cost.** Nothing.
