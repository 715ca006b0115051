# Failures that waited for the log were not paid for

- **Found by:** a review.
- **How it showed:** With the followers paused, 100 aborts with reasons of 4,000 characters were charged 4 KiB in all.
- **Cause:** A batch charged only its results. Its reads also kept their decoded programs.
- **Fix:** Reasons are charged like results, and a read drops its decoded program while it waits.
- **Test:** `HeapTest.theReasonsOfFailuresThatWaitForTheLogArePaidFor`
