# The client: threads, and finding the lock manager

> **Overturned in part.** Under overload, calls now wait in the client for [credit](fair-shares.md#credit).

Every figure here was taken on the 32-core machine while other work kept its load average between 45 and 95. Compare rows with
one another; the tails mostly measure that other work.

## Threads

Nine clients in one process must offer a million calls a second, a thousand clients must fit in one process, and the
simulator must run the same logic on one thread. So the logic is a state machine behind a port (`Driver`), and the question
was only how to drive it. Blocking sockets were ruled out on paper: two threads a connection is thousands of threads in a failover.
Netty would have saved about 150 lines of TLS and selector code, but would be forced on every broker, in our version.

Callers encode their arguments and put the call on a queue. An event thread drains the queue and writes once a pass. At first it never
waited to fill a batch; [now it may](client-cost.md#fewer-wake-ups). Calls have no timers: the core keeps the earliest deadline and scans only when that has passed.

`EchoBenchmark 9 RATE 3` (in the client's tests) runs nine clients against a node that only echoes. Two runs each:

| variant | CPU a call at 60,000/s | at 1,000,000/s: CPU a call | calls a frame | p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| one thread for all clients | 15, 15 µs | 1.3, 1.5 µs | 116, 114 | falls behind | falls behind |
| two threads (commit c54f3e3) | 20, 20 µs | 1.7, 1.7 µs | 20, 25 | 0.44, 0.51 ms | 12, 12 ms |
| four threads | 23, 25 µs | 2.5, 2.2 µs | 12, 14 | 0.24, 0.31 ms | 5.6, 9.1 ms |
| **a thread for each client, up to 16** | 26, 43 µs | 3.8, 2.4 µs | 9, 13 | 0.20, 0.22 ms | 3.4, 5.7 ms |
| the same, with a write for each call | 26, 38 µs | 6.9, 4.6 µs | 1 | 31, 27 ms | 213, 283 ms |

CPU is that of the event threads. The variants change `MOST_LOOPS` in `SocketDriver`, or flush in `SocketLink.send`.

A thread for each client won on latency, and keeps one client's slow callback from delaying another's. It is not the cheapest. I had
expected batching to pay at 60,000 calls a second too, but a frame then holds 1.1 to 1.4 calls in every batching variant, and a call costs ten
times the CPU that it does at a million, since it pays alone for its wake-up, write and read. Waiting to fill a batch would trade latency for that CPU; it was
not tried. At 60,000 a second p50 was 0.2 ms and p99 2.1 to 3.4 ms, so the target of 2 ms was not shown on this busy machine.

Listeners for watches, leases and epochs run on other threads, one queue each, because their natural bodies block (register two
million rows; write to a socket). A watch whose listener is behind is cancelled on the node and started again from its last
version. Ceasing to read the socket would have been simpler, but would stall the lease renewals on the same connection.

## Finding the lock manager

An attach sent to the wrong node is harmless, and subscribes the client to that node's news of leaders. So the client never has
to decide that the lock manager is dead. A ping unanswered for 100 ms starts a search, one more node every 50 ms, while the old
attachment stays in use. Only a grant from a higher registration replaces it. A false alarm costs a few connections and no resend.

| option | verdict |
| --- | --- |
| Time out, close, try the next node | On paper: a timeout short enough for 700 ms would make each server pause resend every call and end every interactive transaction. |
| Keep connections to all nodes | On paper: 9,000 connections for 1,000 clients. In traces, connecting on demand was over before the election was. |
| **Search on suspicion, keep the old attachment** | Chosen. |

Five nodes, one client writing about every half millisecond, the longest time between two answers, four rounds:

| | kill | of that, after the new registration | freeze | of that, after the new registration |
| --- | --- | --- | --- | --- |
| first version | 86 to 274 ms | 7 to 93 ms | 517 to 581 ms | 88 to 129 ms |
| fifteen minutes of commits later, a858119 among them | 99 to 181 ms | 16 to 31 ms | 429 to 524 ms | 15 to 48 ms |

No call failed. The 100 ms in the first row looked like one of the client's own timers, and that guess was wrong. A trace of
every message showed 13 ms of the client's making: its pause between two attaches counted from the leader's announcement, and
not from the last attach. Commit a858119 fixed that. The rest was spent waiting for the node: about 30 to 45 ms for its first
attach as lock manager and 45 to 65 ms for its first transaction, probably in code that had never run. The server and the machine's load
changed between the rows too, so most of the gain is not the client's.

## Under overload

Four clients with 100,000 calls open each, on three nodes, two alternating runs. A refused call used to join the back of its client's queue, and so
waited out the whole backlog after each refusal.

| A refused call | p50, s | p99, s | Slowest, s | Calls a second |
| --- | --- | --- | --- | --- |
| goes to the back | 0.39, 0.37 | 2.3, 2.1 | 6.2, 7.0 | 656,000, 754,000 |
| **keeps its place** (269792c) | 0.53, 0.49 | 0.98, 0.76 | 3.4, 2.3 | 691,000, 780,000 |

Halving the window at each refusal, as TCP does, was ruled out on paper. `overloaded` also means that the disks are stalled, and a small window
full of disk commits would then hold up the client's memory transactions. [A later window](overload.md#the-window) avoids that.

A shed call is answered ahead of the thousands that wait, and confirming it listed them all as exceptions: 7% of the lock manager's loop.
It leaves no record, so it is no longer confirmed for its own sake (d1a87ec). `overload` kept 74, 74, 76 and 87% of the peak before, and 81, 88 and 95% after.
The peak that it divides by varies by as much, so the gain is likely and not proven.

The refusals after a failover were not the client's doing. The node shed any queue whose head was 50 ms old, however short, and a new lock manager
is that slow at first. With 250 ms for a short queue, `handover` at 60,000 a second went from 15,390 refusals to none. At 400,000 a
second the slowest call of a failover took 557 ms against a gap of 98, probably because a follower has never compiled the code that runs programs.

## A thousand clients

The lock manager's loop is the limit: it is 98% busy, the I/O threads 60 to 75% and the driver's threads 30%. Each frame holds one call, and everything kept for
a connection is a cache miss. `thousand-clients --devices 200000` on 24 cores, one run each unless noted:

| Attempt | Flat out | With p99 within 10 ms |
| --- | --- | --- |
| At 7dde227 | 266,000 to 301,000 | 175,000 |
| **One plan for equal programs of all connections** | 361,000 | |
| And one write task for each I/O thread, and more of those threads | 363,000 to 391,000 | 247,000 |
| And confirming every 100 ms beside a call, not every 25 ms alone (fda617d) | 372,000 | 237,000 |
| And holding calls while others are in flight, as Nagle does | 334,000 | 220,000 |

Only the first is kept. The second, with the woken connections prefetched in groups as well, was no faster than the first in three alternating pairs on a loaded
host (143,000 against 153,000). The loop's profile is then flat: a fifth is hand-overs, 6% outcomes, and 2 to 3% each the connection's programs and its lease.

## Leaving

Half of all short commands took 250 ms longer than the rest. The JVM's exit waits up to 300 ms for threads in native code, and the
event thread sat in its select until the next tick. It now parks when it has no sockets (2d24626): `table list` fell from 0.54 to 0.30 s.

## What the broker example changed

The first API had a lease with a listener, an epoch listener and a bulk insert. Sketching the broker on it showed three things:

- A reset and an expired lease need the same recovery, and it must be retried. That became `Leases.keep`.
- Registering again with `insert` calls the broker a loser to itself whenever a recovery is repeated. That became the `claim` step.
- If a broker's rows are keyed by its name, the clean-up of its old lease looks like a takeover of each device. The example keys them by the lease.

On nine nodes, nine clients put back two million devices (a claim and a 150-byte row each, under leases) in 20.0 s after a reset at a load
of 55 to 95, and in 8.7 s at about 60, some server commits later. The first fill of the same runs took 18.1 s and 12.1 s.

A mirror first kept its rows in a skip list. Filling it with those two million rows, which come in hash order, took 30 s, against 3 s
to list them. With a hash map for keys of one column, and the next page fetched meanwhile (commit fea0a9b), it took 4.9 s against 2.5 s.

## Nodes that always refuse

A node that refused a read was avoided for 500 ms, and a retry waited up to 256 ms. So three removed seats at the head of a client's list could take turns for ever, and a stale read never
reached a ready node (seeds 920000006002073, 920000007002246 and 7113000388). A watch could do the same between two nodes that were slow to refuse.

A longer time would only need more such nodes. Other reads fall back on the lock manager, but a stale read must work without one. So each stale read and watch now remembers which nodes have failed it, goes straight on to
another, and backs off only when none is left. `ChoiceOfReaderTest` holds this.
