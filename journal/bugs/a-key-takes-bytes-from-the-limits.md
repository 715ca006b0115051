# An idempotency key's record counts against the limits on bytes

- **State:** open.
- **Found by:** a review, after [the same for steps and rows](a-key-lowers-the-limits.md).
- **How it shows:** A request that is within its record's size of a limit on bytes, or within a few of the limits on rows read or locks, gets `too_large` if it has a key.
- **Cause:** The record is written by ordinary steps of the same program.
- **What a fix needs:** A node would have to know where the record's steps begin, and count them apart. A record can take 1 MiB, so the sizes of frames and entries need a look too. That was not tried.
- **Test:** `KeyedLimitsTest.theMostBytesWritten`, which is expected to fail.
