# Slow HTTP readers filled the heap

- **Found by:** an independent test of load.
- **How it showed:** About 25 callers that sent a read of 2 MB, and did not take the answer, hung a node.
- **Cause:** An answer kept the whole parsed program until it was written, and paid only for the results.
- **Fix:** It keeps an outline of the steps, and pays for that.
- **Test:** `HeldAnswersTest`
