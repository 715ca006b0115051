# A watch from a plain version gets a gap at a reset

- **How it shows.** A program stores `version` and not `cursor`, as the manual of 0.7.0 told it to. If a reset comes straight after that version, and moves a commit of the watched rows, its next watch gets a gap. The change log has every commit.
- **Cause.** Positions count writes one by one, so a version does not say which disk commits were published by then.
- **Why it is open.** [No reading of today's versions can do better](../versions.md#what-is-left), but another numbering could. That changes the memory log's format and every lease's id, and was not built. A [cursor](a-new-watch-repeats-a-moved-commit.md) avoids the gap.
- **Test.** `CursorTest.aWatchFromAPlainVersionGetsExactlyTheLaterCommits`, which is expected to fail.
