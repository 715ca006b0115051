# A busy disk row made its callers late

**How it showed.** With flushes of 20 ms, a thousand callers who added to one disk row could get at most 50 commits a second, so a timeout of a few seconds was too short.

**Cause.** The row's lock was held through a flush and a publish.

**Fix.** Its one-shot writers [form a chain](../busy-disk-rows.md), and share flushes.

**Cost.** A chained call runs twice, and is answered one flush later than a lone one.

**Test.** `ChainedCommitsTest.aRowTakesTenThousandWritesASecondThoughAFlushTakesTwentyMilliseconds`, which fails without chains.
