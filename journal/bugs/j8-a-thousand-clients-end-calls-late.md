# With a thousand clients in one process, calls end late (open)

**Found by** [a check of release 0.4](../final-check.md).

**How it showed.** After two seconds with no reply from any node, some calls ended up to 3.4 s after their deadlines. Their outcomes were true.

**Cause.** Deadlines are kept by the event threads, which the clients share. Each client dials every seat in its search, and decodes a schema on each connection.

**Fix.** None yet. Another thread cannot end a call, because only its event thread knows whether it has been sent. With 1,200 clients on four cores and nine listeners that closed or ignored every connection, calls ended at most 0.4 s late, so dialling alone does not explain it. The clients of a process could share one search.

**Test.** `SharedThreadTest`, which is expected to fail.

**Cost.** Nothing yet.
