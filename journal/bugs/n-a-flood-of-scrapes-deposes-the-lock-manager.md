# A flood of requests for the metrics deposed the lock manager

- **Found by:** a review, and then shown on three processes.
- **How it showed:** With 1,000 tables, 3,000 connections each sent 20 requests for `/metrics` and read nothing. The lock manager changed, and a small write took 8.4 s. No heap ran out.
- **Cause:** Each request had the loop make a status, and built all the metrics from it, at first on the connection's own thread. `/v1/status` and `/v1/ready` made a status each too.
- **Fix:** `SharedReport` makes one at a time, for all who have asked since the last was begun, and the text is written once for them all.
- **Test:** `SharedReportTest`. On processes the lock manager then stayed, and the worst write took 3.2 s.
