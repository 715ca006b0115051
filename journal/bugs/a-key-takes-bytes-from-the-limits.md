# An idempotency key's record counted against the limits on bytes

- **Found by:** a review, after [the same for steps and rows](a-key-lowers-the-limits.md).
- **How it showed:** A request that was within its record's size of a limit on bytes, or within a few of the limits on rows read or locks, got `too_large` if it had a key.
- **Cause:** The record is written by ordinary steps of the same program.
- **Fix:** A plan marks where the record's steps begin. From there a run has room for the largest record on top of each limit. The client allows for those steps in the size of a request.
- **Cost:** A keyed transaction can write about 1 MiB more than another.
- **Test:** `KeyedLimitsTest.theMostBytesWritten`, `theMostRowsRead` and `theLargestRequest`.
