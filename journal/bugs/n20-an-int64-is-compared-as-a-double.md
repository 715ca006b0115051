# A condition took a large int64 for the nearest double

- **Found by:** a review.
- **How it showed:** The int64 2^53 + 1 equalled the double 2^53, and the wrong branch committed.
- **Cause:** Both sides were turned into doubles. An `expect` on a double column did that too.
- **Fix:** When the doubles tie, the two numbers are compared exactly.
- **Test:** `RunsTest.anInt64IsComparedWithADoubleExactly` and `anExpectedInt64IsComparedWithADoubleExactly`
