# Under overload, nodes spent their time on refusing reads

- **How it showed.** `CollapseTest` with `-Dseed=5` answered 0.81 and 0.86 of the peak of scans on any node. Other seeds hid it, since their clients began on one or two nodes, which lowered the peak. Two kinds that it had never offered were worse; see the table.
- **Cause.** Credit covers only the calls for the lock manager. A client sent a node up to 16,384 reads, avoided it for 500 ms after a late one, and then sent it every read again. So the nodes received and refused about nine reads for each that they ran.
- **Fix.** `ReadQueue` has a window for each node and each set of tables. It begins at 256, grows by one for each quick answer while it is half full, and shrinks by one for each slow answer or refusal. Other reads wait in the client, under the same `LoadShedder` as writes. After 50 ms there, a read takes any node that has room. A node that is still answering reads is not avoided for a late one.
- **Cost.** A burst of reads needs a round trip for each doubling of the window.
- **Test.** `CollapseTest`, with the three `SPREAD_` kinds, whose peak uses all nodes in every seed.

The shares of the peak, with timeouts of 300 ms and 4 s:

| | Scans | Stale scans | Cold reads |
| --- | --- | --- | --- |
| No window | 0.82, 0.86 | | |
| 5afa82af: a window only after a late read, and the other reads queue for the lock manager | 1.05, 1.01 | 0.84, 0.84 | 0.00, 0.02 |
| A window from the start, and a queue of their own | | 0.55, 0.99 | 0.96, 1.19 |
| **And a busy node is not avoided** | 1.04, 1.06 | 1.01, 1.03 | 1.02, 1.20 |

The first design failed in two ways. Stale reads must work without a lock manager, so they had nowhere to wait. And a node that only receives answers nothing, so no window was ever set.

With one queue for all tables (825fb42e), a read of a memory table waited 366 ms behind reads from hung disks. `HungDiskTest` now holds that case.
Forgetting a queue as soon as it was idle took cold reads back to 0.45: while all nodes were avoided, their windows went back to 256. So it is kept for ten seconds.
