# A client's backlog outlasted the overload

- **How it showed.** After 20 s of overload, each call still took nearly its timeout of 10 s, for 12 s after the load had fallen to a third of the capacity.
- **Cause.** The client's queue dropped a call only when its time was nearly up. So the queue always held one timeout's worth of calls, and new ones waited behind those.
- **Fix.** Once the queue has proved too long, [only its newest 250 ms are kept](../fair-shares.md#the-queue-in-the-client).
- **Cost.** Calls are refused long before their deadlines, and a few of them could have been served.
- **Test.** `CollapseTest`. Without the fix, calls took up to 2.7 s where 200 ms are allowed.
- **Not changed.** A backlog that can be served in time is served. After 20 s at about 1.15 times the capacity, no call had failed, and the backlog took 11 s to drain.
