# With a thousand clients in one process, calls end late (open)

**Found by** [a check of release 0.4](../final-check.md).

**How it showed.** After two seconds with no reply from any node, some calls ended up to 3.4 s after their deadlines. Their outcomes were true.

**Cause.** Deadlines are kept by the event threads, which the clients share. Each client dials every seat in its search, and decodes a schema on each connection.

**Fix.** None yet. Another thread cannot end a call, because only its event thread knows whether it has been sent. With 1,200 clients on four cores and nine listeners that closed or ignored every connection, calls ended at most 0.4 s late, so dialling alone does not explain it. The clients of a process could share one search.
A flag that both threads see would tell a timer whether the call was sent, but the callback would then run off the event thread, where callers and the client's own stages rely on it. That was not built.

It was tried again with 1,200 clients, 6,000 calls a second with timeouts of 500 ms, and five real nodes that were paused for 2 s. No call ended a second late.
In the worst run the event threads spent most of their busy time in sockets' writes, reads and connects, and about a tenth in decoding schemas.

| tables | the client's cores | the latest call, past its deadline |
| --- | --- | --- |
| 2 | 8, shared with the nodes | 84 ms |
| 102 | the same | 181 ms |
| 502 | 2 of those | 737 ms |

During the work on 0.6.0 that was repeated once, with three nodes and few tables, on eight busy cores. The latest call ended 33 ms past its deadline.

**Test.** `SharedThreadTest`, which is expected to fail.

**Cost.** Nothing yet.
