# One disk scan of ten seconds moved the lead

**Found by** a review of [the fix for hung reads](d2-hung-reads-go-unnoticed.md). It has not been seen on a real node.

**How it showed.** A scan steps over deleted rows one by one. If that took ten seconds, the disk counted as stalled, and the lead moved to a node where the scan was as long.

**Cause.** A store reported the age of its oldest read, whether that waited or worked.

**Fix.** Once a read is a second old, `TimedRead` looks at its thread's processor time. Only time in which the thread ran for under a hundredth counts as waiting.

**Cost.** A read that spins for ever inside RocksDB no longer moves the lead. None is known.

**Test.** `CompletionsTest`.
