# Full links are slow to fill again after a pause (open)

- **Found by** other seeds of `FlowTest`. Six of the first 16 carried 1,521 to 2,028 where 2,180 is expected. On others the queue stays long.
- **Cause.** Not known. No fix was tried.
- **Test.** The test of `FlowTest` that runs every seed, which is expected to fail.
