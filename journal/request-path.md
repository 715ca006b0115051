# One request path, run by many workers

> **Overturned in part.** Calls that take locks [run on the workers too](one-life-for-every-call.md).

In 0.2.0 a call crossed three threads and was counted by eighteen separate guards, and one thread ran every transaction. Two symptoms had that one cause.
Callers that kept within every stated limit could fill the heap, because each guard saw only its own queue. And the wave stopped near 300,000
transactions a second with most of a 32-core machine idle.

The new path is in [the last section](#a-memory-transaction-from-socket-to-reply). This file says why it has that shape.
[shared-tables.md](shared-tables.md) covers the latches themselves, and [threads-by-load.md](threads-by-load.md) the threads.

## Who runs a call

| option | verdict |
| --- | --- |
| Give each worker a part of the keys | Rejected. An admission learns its keys as it runs, so nearly every call spans parts. [The prototype](split-execution.md) gained 1.5 to 2.8 times on four threads, and lost on one hot key. |
| Run calls optimistically on workers, and check and install them on one thread | Rejected on paper. The installing thread would take every cache miss of the writes again, and so stay the limit. |
| Workers share the tables, write in place, and hold latches until the calls have their places in the log | Built. The only serial step is one atomic addition for every eight calls. |

Only the last was built into the product.

## How long a latch is held

The starting design held a batch's latches until all 64 calls had run, and moved a call that met a latch to the next batch. I did not build that, for two reasons.

- A call that is moved lets the later calls of its session pass it, which the manual allows, but which 0.2.0 did not do to plain writes. A program that pipelines two writes of one key would have begun to see them swapped.
- With a hot key in every second call, a worker that holds it for 64 calls shuts the others out for a whole batch at a time, and nothing says that they ever get a turn.

Instead the calls take their positions in groups of eight, and the latches go then. A call that meets a latch is undone, its worker places what it has and lets
everything go, and the same call is tried again. Nobody waits while holding anything, so there is no deadlock. After a few tries the worker claims precedence, and the others
pause at the end of their groups. Prefetching still covers all 64 calls, which is where batching pays. The size of eight was chosen by reasoning, and no other was timed.

## The loop and the workers

Locks, disk commits, schema changes and undoing the tail stay on one thread, the loop, because their rules span both logs and were already tested there. The loop shuts a gate before it touches what
workers use. A concurrent lock table would avoid that stall, but every memory write would pay for it, to serve 300 disk transactions a second.

The first gate could starve the workers: a loop that is busy with interactive transactions shuts it again before a sleeping worker has woken. A worker that found it shut is now invited
when it opens, and the loop lets the invited in before it shuts it again.

## One rule for memory

Each guard of 0.2.0 had its own threshold, and their sum was never checked. A fixed share for each session fails the other way: with 1,000 sessions, none could send a large row.
The rule that replaced them is that **nobody may hold more than is still free** in the pool. One session can take half, two a third each, and there is always room for a newcomer. It needs no
count of the sessions and no tuning. [heap-budgets.md](heap-budgets.md) has the sizes.

## Faults in my first version

| fault | cure |
| --- | --- |
| After a call was handed to the loop, the next call of its session ran on the worker and passed it | A session's later writes follow it to the loop until it has started |
| A call fetched a disk row on its worker, met a lock, went to the loop, and found that the row had left the cache. Under a small cache it never finished | The fetched rows travel with the call |
| A program that was refused for lack of room was prepared again by the client for ever | The refusal is final for that program, and the calls that name it fail with the cause |

## Followers

With the lock manager on many cores, a follower that applies on one becomes the limit. Row images of different keys commute, so an entry is cut into parts by key, and the workers take parts.
On a busy machine one thread cost about 1.5 µs a transaction, and sharing about 2.4 µs in all, because of the latches and the wake-ups. Eight followers pay that, so sharing always would have cost
more cores than the lock manager gained. A follower shares only while it is three or more entries behind. It also acknowledges an entry before it applies the earlier ones.

## Do the tests notice a broken rule?

I broke eleven rules of the path, one at a time, and ran the tests. `WorkersTest` or `FairnessTest` caught eight, and the seeded simulation one. **Two survived.**
`TailTest` and `RowImagesTest`, which use real threads, were written for those and now catch both.

## The rules as built in 0.4.0

### Threads

A node has one *loop* and several *workers*.

- A worker owns some of the connections. It handles each of their calls from the first byte to the reply, using tables and locks that all workers share.
- The loop runs both Raft logs, takes finished transactions through the disk log, and writes leases. Since one thread runs both logs, the rules that span them have no races.
- Other threads accept connections, do TLS handshakes, send entries, flush, and call RocksDB.

By default there are three workers for every eight cores, and at most twelve. Under light load they all run on the loop's thread, which saves waking other threads.
As the load grows they move, with their sockets, to threads of their own (`transport.Spread`, `Post`). With fewer than three cores there is one worker, which never moves.

The *gate* (`commit.Gate`) keeps the loop and the workers apart. A worker is inside the gate while it runs a batch of calls. The loop shuts the gate, and waits for the workers
to leave, before it touches a table, the schema or the cache of disk rows. It can propose and commit the workers' transactions with the gate open.

The loop and the workers are given their threads, sockets and clock from outside. That lets the simulator run the same code from a seed.

### A memory transaction, from socket to reply

| thread | step | where |
| --- | --- | --- |
| worker | It cuts the bytes into frames, and queues them undecoded. Pings, confirmations and lease renewals skip the queue. | `worker.Session`, `Inbox` |
| worker | It picks the session that has had the least work done, refuses its expired calls, and adds the others to a batch of up to 64. | `callers.FairQueue`, `worker.Intake` |
| worker | It enters the gate, and loads the rows that the batch will need into the processor's cache. | `worker.Runner`, `transactions.Lookahead` |
| worker | It runs each program. The program latches what it touches, writes in place, and adds its row images to the batch. | `transactions.RowAction`, `DirectWorkspace` |
| worker | After every eight calls it takes their positions in one atomic step, and only then releases their latches. | `commit.Tail.place` |
| loop | It sorts the workers' batches by position, and proposes them as one entry. A small entry may wait briefly for more, because every node must wake for each. | `commit.Tail.gather`, `manager.Sequencer` |
| loop | The entry commits when a majority has it. Followers apply the images soon after. | `engine.Applier`, `state.Backlog` |
| worker | It sends the batch's answers. | `worker.Answers` |

**Latches make the order serial.** Two calls that touch the same row cannot both hold its latch, so they take their positions in the order in which they touched it.
A latch belongs to a hash bucket or a tree leaf, so it covers absent keys too. If writers collide on a leaf, it is latched key by key instead.
Nobody waits while holding a latch. A call that meets another worker's latch is undone, and is tried again after its worker has released its own latches. After a few tries the other workers give way to it.
The writes of one session start in the order in which they were sent.

Tables grow and shrink while the workers run. Only compaction, and the split of a hash segment that is never free of latches, need the gate shut.

**A memory transaction takes no locks**, so a hot key costs no round trip. Its reads do not wait for other transactions' locks either. A lock's holder keeps its writes private
until it has its place in the order, so the reader sees the older row and is ordered first. That is why admitting a device does not wait for the flush of a change to its user.
Its writes do wait for any lock on the row, an absent key, an index entry, a range, the table or a lease. A run that meets such a lock, or needs a disk row that is not cached, is undone and run again later.

**Every answer waits for a commit.** That includes a failed condition and "no such table". The answer is held until an entry that was proposed after the request arrived has committed.
This commits whatever the answer saw, and proves without a clock that the node is still the lock manager.

Reads take the same path. On a follower, the worker first asks the lock manager for a confirmed position. It waits until the node has applied that position, and then answers at once.
