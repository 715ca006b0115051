# Refused calls, new transactions and hot rows wait in the client

**Problem.** Three kinds of overload still fed on themselves after [one life for every call](one-life-for-every-call.md): a stampede, a storm of interactive transactions, and a backlog for one hot row.
In each, a caller that could not be served came back on its own timer, and turning it away took the time that would have served it.

**Decision.** Each waits in the client, and moves when an earlier call has ended.

Unless a line says otherwise, a figure is from three nodes and the driver on one virtual machine of 8 AMD EPYC cores. Its host was busy, and the same peak varied by a third from run to run, so only large effects show.

## The stampede

A million calls that each retry four times a second are four million refusals a second. The node can refuse far fewer. The figures are shares of the calm rate in `bench measure stampede`.

| the client | share | unknown outcomes |
| --- | --- | --- |
| As it was | 0.32 | 2.0 million |
| Only waits longer for a cold node's first answers before it takes its calls for stuck | 0.10, 0.38 | 9.1 and 2.2 million |
| Only rations a refused kind of call: two are sent for each that runs | 0.51, 0.42 | 0.5 million |
| **Both** | 0.50 to 0.82 in 14 runs, with a median of 0.72; 0.40 in one under a profiler | 0.05 to 0.4 million |
| Both, with a ration of 1.1 for each that runs | 0.71 to 0.75 in four runs | 0.04 to 0.16 million |
| Both, and the node lets calls wait only 100 ms for the disk once thousands wait | 0.66 to 0.79 in four runs | 0.06 to 0.17 million |
| Both, and the window always aims at flights of 40 ms instead of 250 | 0.80 to 0.85 in four runs | 0.03 to 0.06 million |
| Both, and it aims at 40 ms only while the node refuses calls | 0.58, 0.54, 0.89, 0.77, on a host at half its speed | 0.16 to 1.3 million |

Flights of 40 ms are the next thing to try. They were not kept, because a disk that takes longer than that would then shut the window, and neither that nor a failover was timed with them.

A kind of call is the set of its tables, so that calls which wait for a hung disk hold up no others. With nine nodes on 32 cores, "both" gave 0.73, 0.73, 0.68 and 0.73, with no change of lock manager.
On 8 cores the lead moved in three of those 15 runs. What is left is mostly the cold start: in one profile of the first seconds the lock manager's compiler took 70% of its processor time, and the driver fails two million calls a second beside it.

## Storms of transactions

A transaction that could not end in time had already run its function up to the first read. It now waits before its function runs (`OpenTransactions`).

The table has shares of the peak in storms of 4 s, with the variants taking turns in one process. The large transaction commits twenty puts, so the cluster fills at about 43,000 a second, with one core for each node.
The small one peaks at 270,000, where the driver's five cores are nearly full too.

| transactions begin | large: mean of 8 | its least client's share of the mean | small: mean of 3 or 4 |
| --- | --- | --- | --- |
| In order, with flights of a quarter of the timeout | 0.84 | 0.07 to 0.92 | 0.46 |
| The same, with a window that grows by half at most in a round | 0.94 | 0.18 to 0.94 | 0.53 |
| That, and newest first once the oldest has waited half its time | 0.86 | 0.96 to 0.99 | 0.76 |
| **Newest first, with flights of a tenth of the timeout** | 0.96 | 0.89 to 0.98 | 0.73 |
| That, with the limit on growth | 0.89 | 0.95 to 0.98 | 0.71 |
| That, and a window that shrinks at once for a shorter timeout | 0.94 | 0.94 to 0.99 | 0.85 |

The last two were within the noise of the simpler rule, and were not kept. Before any of this, one storm of small transactions kept nothing at all.

Three new clusters for each kind, with storms of 10 s and a driver's heap of 8 GB:

| `bench measure` | peak, thousands | times the peak offered | share in time |
| --- | --- | --- | --- |
| `large-interactive-storm` | 45, 25, 28 | 4.4, 4.6, 5.6 | 0.93, 0.82, 1.05 |
| `interactive-storm` | 238, 260, 246 | 5.4, 2.9, 3.7 | **0.15, 0.08, 0.14** |
| `cold-storm` | 47, 24, 36 | 4.3, 4.9, 4.3 | 0.92, 0.80, 0.57 |
| `disk-storm` | 27, 19, 23 | 4.6, 2.9, 5.2 | 0.67, 0.90, 1.03 |

Earlier storms of 5 s gave 0.78, 0.85, 0.89 and 0.93 for cold reads, and 1.05 for disk writes. In the two slow runs of `cold-storm` the least client had under a tenth of the mean, and the ration is the suspect.
In eight of these 12 runs the lead moved once or twice. Where the log was read, that was in the warm-up, when a node's compiler took its one core.

**Small transactions still collapse, in the client.** Five times 250,000, each tried three times, is nearly four million refusals a second. A refusal costs 0.6 to 1 µs on the event thread, beside the collector's work for what waits.
The driver has no such time to spare, so the refusals fall behind and fill its heap. Failing at once on the caller's thread would be cheaper, but a caller that retries in its callback would then overflow its stack.

A driver's heap that grows makes any of these look like a collapse: a fresh gigabyte took 3.5 s on these machines.

## Hot rows

One holder costs a round of the log and a trip to its client, about 0.3 ms here. It cannot be less while an attempt sees only committed rows. The figures are commits a second for `one-row` of `scripts/Everyday.java`, in alternating runs.

| build | three runs |
| --- | --- |
| 0.3.0 | 2,241, 2,821, 2,127 |
| Four of a client's transactions queue at the lock manager, and the rest in the client (`RowTurns`) | 2,172, 2,165, 2,378 |
| **That, and a second pass for a worker that was given a task in the first** | 3,437, 3,234, 3,342 |
| That, and a sorted line of writers in the lock table | 3,382, 2,866, 3,473 |

Before these, three runs gave 1,742 to 2,155 against 2,418 to 2,899 for 0.3.0. A commit woke the next holder just too late for the commit's own entry of the log, so each holder took two entries.
Looking through a line of 1,000 was also a quarter of the loop's time. The sorted line cured that in a7e63764, but gained nothing once the line stood in the clients, and was removed.

The queue in the client is there for a backlog. The blocking wave was started at 60,000 a second on nine cold nodes, with 32 cores, once each way:

| | the median, 20 s after the start | attempts refused in that second |
| --- | --- | --- |
| Refused transactions run again | 169 ms, and rising | 29,000 |
| They wait in the client | 5 ms | None |

The hottest client ID still did not catch up, since it gets 350 transactions a second and a turn takes 2 to 3 ms there. A function that has waited long now runs again before it takes the lock, so that its commit does not fail on its earlier reads. That was not timed by itself.

## The roofline of a blocking transaction

The wave makes 3.8 round trips for each transaction. A trip wakes four threads: the event thread, the node's, the event thread again, and a carrier. With 40 brokers a write to a socket seldom carries more than one call.

| µs for a transaction, at 30,000 a second with TLS | client and driver | three nodes |
| --- | --- | --- |
| Measured | 110 | 105 |
| Of that, in the kernel, for sockets and wake-ups | 55% | Not split |
| With full batches and no TLS, as in the storm's peak | 24 | Under 12 |

So batching is worth a factor of four or more, and the client's own code at most two fifths. It allocates about 16 KB for a transaction, and no kind of object but byte arrays has over 6% of that.
Batching cannot be forced, since waiting for it adds to each of the trips. Only fewer trips would help, and [a cache of rows](checked-reads.md#what-a-blocking-call-costs) would save about one in seven.

With nine nodes on 32 cores at 60,000 a second, the trips took these times in ms:

| trip | a second | p50 | p99 |
| --- | --- | --- | --- |
| A stale read | 165,000 | 0.25 | 2.0 |
| A commit | 59,000 | 1.55 | 6.5 |
| A current read, for a second attempt or a client's only transaction | 1,700 | 2.9 | 9 |
| A hot row's read under its lock | 1,000 | 1.9 | 21 |
| The whole transaction | 60,000 | 2.95 | 11.1 |

That run had a quiet host and 500,000 devices. Three runs with two million, on a host that kept the cores waiting for 32 to 139 s, had p99 of 14.6 ms, 3.4 s and 20.4 ms. In the last two a hot client ID fell behind.
Those three also had two trials from the stampede's table: the shorter wait for the disk, and flights of 100 ms.

### Admissions at 150,000 a second

Three runs on that same busy host missed the 25 ms that [earlier runs](targets-0.4.md) had met. Each had two turns of 5 s at 150,000: p99 was 1,528 and 44 ms, 1,129 and 1,102 ms, and 710 and 502 ms. At 60,000 it was 12 to 20 ms.
The driver's heap was free to grow in them, which was a mistake. The clients from before and after these changes were then compared at 90,000 a second on 8 cores, with a fixed heap.
They took the same processor time. In the last two turns of each run on the two quieter machines, p99 was 13 to 71 ms before and 16 to 21 ms after.
The profile did show callers queueing for the monitor of `OpenTransactions`, so 1515f65a let them pass a lock while no transaction waited. That made no clear difference on 8 cores, and the client's core may not use such locks, so it was removed.
One last run, with nine nodes on 32 cores and a fixed heap, had a p99 of 8.6 ms at 60,000, 18.8 at 120,000, and 28.7 and 21.8 in its two turns at 150,000.
On a second machine of 32 cores, the two ran in turn at 150,000: p99 was 35, 31, 29 and 24 ms with the lock, and 30, 27, 28 and 25 ms with the monitor. One earlier run there with the monitor had 50 and 44 ms.

## Everyday transactions

`scripts/Everyday.java`, in transactions a second, three alternating runs of 3 s. None failed, and every sum was right. The host was at its busiest in the third pair.

| shape | 0.3.0 | now |
| --- | --- | --- |
| `spread` | 48,512; 74,472; 20,796 | 87,079; 95,387; 61,410 |
| `one-caller` | 203; 961; 142 | 806; 1,186; 550 |
| `thousand-rows` | 22,965; 71,811; 18,487 | 50,010; 62,331; 33,999 |
| `ten-rows` | 629; 2,558; 652 | 3,508; 3,133; 2,250 |
| `ten-rows-few-callers` | 493; 1,757; 449 | 3,164; 3,206; 1,779 |
| `disk-one-caller` | 116; 46; 378 | 457; 504; 217 |
| `disk-spread` | 12,540; 8,624; 19,646 | 29,067; 26,873; 16,793 |
| `disk-hundred-rows` | 3,389; 1,276; 6,090 | 7,345; 7,882; 5,859 |
| `skewed` | 4,825; 2,075; 10,185 | 13,568; 14,957; 10,746 |
| `own-write` | 26,560; 13,779; 40,092 | 99,720; 101,324; 69,506 |
| `scan-and-write` | 71,579; 31,471; 71,555 | 110,213; 138,531; 89,631 |
| `few-ranges` | 9,399; 5,188; 7,063 | 10,770; 10,094; 6,941 |
| `audited` | 17,228; 13,335; 13,563 | 28,370; 27,363; 21,857 |
| `forty-rows` | 1,597; 947; 1,119 | 1,646; 1,440; 1,011 |
| `six-hundred-rows` | 7; 5; 5 | 7; 7; 4 |
| `one-row` | 2,023; 1,287; 1,691 | 3,305; 2,615; 1,855 |
| `two-thousand-open` | 67,220; 46,247; 44,911 | 187,373; 220,529; 143,542 |
| `forty-thousand-open` | 21,999; 16,501; 17,041 | 162,188; 193,716; 137,019 |

So 40,000 open transactions keep 87%, 88% and 95% of the rate of 2,000; 0.3.0 kept 33 to 38%. Transactions of 40 or 600 rows gain nothing, since most of their first attempts fail. In two earlier pairs those of 40 rows were 17 and 42% slower than on 0.3.0.
After more than 16 reads and writes the second attempt now takes locks. That gave 1,311 and 1,326 a second against 1,209, which is within the noise.
