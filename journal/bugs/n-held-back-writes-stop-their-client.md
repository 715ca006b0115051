# Writes that waited for a spare node stopped their client's other calls

- **Found by:** an independent test of the core.
- **How it showed:** The lock manager of three seats died under two writes of 5 and 14 MB. While they [waited for a spare node](n-one-call-takes-a-majority.md), every small write of that client timed out.
- **Cause:** They filled the client's 16 MiB of calls in flight.
- **Fix:** Up to 32 MiB of calls that were sent again after a new attachment do not count there.
- **Test:** `HeapGuardsTest.heavyCallsThatWaitHoldUpNoOtherCallOfTheirClient`. On real processes, 233 small writes of 233 then committed.
- **Cost:** After a failover a client may have up to 48 MiB in flight, and one request more.
