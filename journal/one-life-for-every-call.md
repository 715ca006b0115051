# One life for every call

> **Overturned in part.** Turns go [by credential](fair-shares.md), and a disk commit [passes on its locks](busy-disk-rows.md) before its flush.

In 0.3.0 a worker ran only reads and memory one-shots. Whatever took locks went to a second scheduler on the loop, with its own queue, parking and held answers, and overload control covered only the first.
At five times the peak with timeouts of 300 ms, memory writes kept 90% of the peak in time, interactive transactions 59%, disk writes 50% and cold scans 30%.

## Who takes the locks

| option | verdict |
| --- | --- |
| The worker runs, and asks the loop for its locks | The starting design. Rejected on paper: the rows can change between the run and the grant, so the program must run again, and every hand-over of a hot row crosses the loop twice |
| Workers take each lock as they read | Rejected on paper. It needs the table's monitor for every row, with latches held |
| **A run notes its locks, and takes them all at its end** | Built. Its latches keep memory rows still until then, and the gate keeps disk rows still, so this is the same as having locked first |

The lock table is behind one monitor. A write without locks first looks at counters by table and first key column, and takes the monitor only if one is set. It must look after it has its latch, and not before as it used to.

A mixed program no longer runs twice, since each plan remembers whether its last call wrote a disk table. A wrong guess costs little either way: a private run that wrote only memory is copied into the tables with no locks.
A flag from the compiler would have sent a program with one rare disk branch down the slower path for ever. A program still runs again after any wait.

Leases stayed on the loop. A grant's number is its position, and workers remember open leases without a latch, so both need the gate.

## Lines, and room beside the pools

The disk log, large runs and large answers each have a `Line`, which is fair by weight and turns away what would be late. The disk log takes 1,024 small commits at a time instead of 50,000, since nothing can be dropped once it is in.
That number was reasoned, and no other was timed. The first forecast used the last call's own wait, which swings by a whole flush; it now uses the time through the stage and the weight ahead.

A slow reader of 15 MiB, an open transaction with 60,000 locks and a slow upload of 9 MiB had one cause. The pool's rule was checked before taking, so one thing could leave it nearly empty. It is now checked as of afterwards,
and one thing that does not fit is held beside the pool.

## What went wrong

| fault | found by | cure |
| --- | --- | --- |
| A mixed call that waited for a cold row held no locks, so its client's next write overtook it | `FairnessTest` | It takes its locks before the fetch |
| That let a caller lock the number of a future lease, which would have stopped the node at the grant | Reading | The grant is refused, and tried again |
| A call and its transaction each asked for the one place beside the pool, for ever | 6 seeds in 600 | One charge covers both |
| A hello that had been read still counted as a call to run, so a first large frame never joined the line | `ClientsTest` | It was hidden by the old rule |

## Measured

Single runs, with the nodes and the driver alone on 32 cores. The storms have three nodes, and last 4 s.

| `bench measure` | cores a node | peak, a second | times the peak offered | share of the peak in time |
| --- | --- | --- | --- | --- |
| `disk-storm` | 2 | 28,000 | 4.8 | 1.27 |
| `cold-storm` | 2 | 67,000 | 3.2 | 1.02 |
| `interactive-storm` | 1 | 124,000; 56,000 | 1.9; 1.7 | 0.59; 0.38 |

A share above one means that the 2,304 open calls of the peak's run did not fill the cluster. The driver could not offer five times the peak of the last two.
`hot-row` made 1,869 and 1,307 commits a second, against 1,628 and 1,020 for 0.3.0 just before each.

Interactive transactions now fail in the client, since the lock manager sees only their commits. Reads had no window, so every transaction read and few committed. A first read now waits behind older calls.
That was not enough while each failure took several stack traces in `CompletableFuture`: with those the driver was swamped, and the share was 0.05 to 0.10.
In the runs above some clients got almost nothing. A commit counted as having waited since its transaction began, so after one slow answer all were dropped as hopeless, and no later answer corrected that. It now counts from when it joins the queue.

One more set of runs followed that change, and was slower all round for a reason that was not found. The least client then had 0.95 of the mean, but the driver offered only 0.7 times the peak of transactions, 0.57 was in time, and the lead moved once.
`disk-storm` had 0.93 at three times a peak of 17,000, and `cold-storm` did not end within its 35 s. So the 90% for transactions is shown only in the simulator, by `StormTest`.

## The stampede is not solved

[A later entry](waiting-in-the-client.md) takes it, and the storms, further.

Two million devices return at 129,000 and 152,000 a second, against 241,000 and 325,000 in a calm return: about half, with no change of lock manager. The first eight seconds are slow, and 1.7 to 2.3 million outcomes are unknown.
Starting each client's window at 32 calls cures that in the simulator, but not on real nodes. Two rules of the window probably undo it, and neither was tested apart: a call that another has overtaken leaves the window,
which a cache hit does to all the misses before it; and the window opens fully when nothing has run for 250 ms. Both keep a hung disk from stopping memory calls, so the next step is a separate window for calls that wait for the disk.

## Leases

A lease's time ran only while the lock manager did, so one that kept stalling ended leases very late. But renewals are delayed by the longest stall, and not by the sum. Time is now real, and a lease that falls due just after a stall
or a slow round gets a grace, until it is four seconds overdue.

## The rules as built in 0.4.0

### A disk or mixed transaction

These use strict two-phase locking, as do interactive transactions that take locks. The worker runs the program with its writes kept private, and notes the locks
that it needs (`LockingWorkspace`). It takes them all at the end of the run, while its latches still keep the rows that it read unchanged (`worker.LockingRuns`, `locks.LockTable`).
A memory transaction looks for locks only after it has its latch, so neither can miss the other. Wound-wait prevents deadlock: an older transaction takes the locks of a younger one, which runs again with its original age.

A program starts on this path if its last call wrote a disk table. If it turns out to write only memory tables, it commits with no locks. Otherwise the loop takes it through four steps (`manager.DiskCommits`):

1. It waits until the memory log has committed everything that it read. Otherwise the disk could keep the effect of a read that a failover undoes.
2. One entry of the disk log holds both its disk writes and its memory writes. **This is the commit point**, after which nothing can abort it.
   Every node puts it in its outbox (`state.DiskState`). Earlier publishes are settled ahead of it, so that a reset cannot rank them after it.
3. It is published in the memory log, in the order of the disk log. Both parts become visible together, and its locks are released.
4. It is answered when the publish has committed. If a reset comes first, it is answered in the next epoch, and ranked at the end of the old one.

Memory tables are built only from the memory log, so replaying the disk log never brings back a memory row. A schema change is a disk transaction too.

A call that meets a lock is parked on its worker (`worker.ParkedCalls`). When the lock is released, the next transaction in line leaves the row free for up to 4 ms, so that memory transactions are not starved.
The store's own transactions, such as index builds, run on a worker too (`worker.OwnCalls`). Only leases are written by the loop (`manager.LeaseCalls`), and a renewal does not shut the gate.

### Overload

A node charges every byte that it holds for a caller to that caller's session, in one of a few pools (`callers.Budget`). No session may hold more of a pool than is still free.
So the largest holders are stopped first, and there is always room for a newcomer's small call. The node stops reading a session that has no room for requests, and stops running one that has no room for replies.
One very large request, one waiting transaction and one answer can be held outside the pools, where they take no room from others.

Three things are scarce enough to have a queue (`callers.Line`): the disk log, the right to run a call that uses over half a MiB, and the place for the large answer. Sessions take turns in it, weighted by the size of their calls.
The queue for a lock goes by age instead. A call joins a queue only if it can still be answered by its deadline, and while it waits, the other calls of its session go on.

A call's timeout counts from when its caller made it, converted to the node's own steady clock. A call whose time is up is refused before any work is done on it.

### Exactly once

Each call carries the number of its Twinlog client and a sequence number. Its outcome and result are replicated with its commit, in the disk log if it committed there. They stay in the *client's record* until the client confirms that it has them.

A client is bound to one session at a time. After a failover or a lost connection it asks for a new binding, which is answered only once it has committed.
By then every earlier call has either left its outcome in the record or can never run. The client sends its unanswered calls again, and `manager.Resends` decides what to do with each:

| it finds | answer |
| --- | --- |
| A recorded outcome | The first result, with the epoch and version of the first commit |
| None, and none can have been dropped | The call never ran, so it runs now |
| None, and the epoch has changed. The call could have written only memory tables (`Footprint`), or a memory table has since been dropped | `erased`. For an interactive transaction the client makes this test, since only it has all the parts |
| The client was away for so long that its record was dropped | `unknown`. The call is never run again |
