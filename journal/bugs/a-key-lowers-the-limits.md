# An idempotency key lowered the limits on steps and rows

- **Found by:** an independent test of heavy and odd callers.
- **How it showed:** With a key, 9,996 steps or 50,000 rows written got `too_large`.
- **Cause:** The steps and the row of the key's record counted as the caller's.
- **Fix:** A program that keeps a record may have its six steps and their terms on top, and its two writes.
- **Test:** `KeyedLimitsTest.theMostSteps` and `theMostRowsWritten`.
- **Cost:** None. [The other limits](a-key-takes-bytes-from-the-limits.md) followed.
