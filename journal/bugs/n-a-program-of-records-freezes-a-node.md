# A program full of keyed records froze the lock manager

- **Found by:** a review, and then shown on three processes.
- **How it showed:** One program of 9,999 puts to `_requests_in_memory`, each with the results, took 10 s, and the lock manager changed eight times.
- **Cause:** `KeyedRequests.checkPlaceOfRecord` went through the whole program for each such step.
- **Fix:** It does so once. The same call takes 84 ms at the median.
- **Test:** `KeyedRequestsTest`
