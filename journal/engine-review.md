# What requests can cost the engine

> **Overturned in part.** Its separate guards gave way to [a counted budget](counted-budget.md), and its turns to [fair shares](fair-shares.md).

## How the problem was found

The engine was read line by line against its promises, then given scripted scenarios in the simulator and 10,000 rounds of random
programs against plain maps. **No wrong answer or lost write turned up.** What did turn up was one flaw in many places: each
request had limits, and nothing bounded many requests together. Each row below failed in a scenario before it was fixed.

| scenario | before |
| --- | --- |
| 200 scans of 10,000 rows at once | up to 184 ran in one pass of the loop |
| 80 reads of 1 MiB while the log cannot commit | all 80 results held; only log entries counted as backlog |
| 12 clients die with a result of 10 MiB unconfirmed | 120 MiB on every node, since a client with no backlog was always served |
| a watcher that stops reading | never throttled: it was moved to the history *after* each send, found to be up to date, and moved back |
| 100 watches on one stalled connection, one row of 100 kB | 10 MB queued |
| leases that keep ending, each with a row | none of 600 was ever forgotten, so grants would stop at the limit of 100,000 |
| 10,000 leases due together | all closed in one pass |
| every round of the log over 150 ms | no lease ever expired |
| a 1 MiB argument in 16 key columns | a key of 32 MiB was built, then refused |
| locks on keys of 8 kB; comparing large values; scanning a transaction's own rows | not counted by any limit |

Smaller: a waiter that timed out stayed on its holder's list; a watch ignored the epoch that it was tied to; a direct write
counted its own growth twice against the memory limit; and an `expect` on a cold row ended the run, so 1,000 of them took 1,000 fetches.

## Sharing the loop

A run cannot be interrupted, and a call of twenty bytes can start one of tens of milliseconds. Only the last option was built.

| option | why not, or why |
| --- | --- |
| Much lower limits on a request | 128 scans of one full page each are still 128 pages in a turn. |
| Refuse what comes after a turn's budget | No state, but a client that merely pipelines scans gets errors. |
| Stop by the clock | A collector's pause would look like work, and the simulator could not test it. |
| **Count work in rows, and park what comes after the budget** | The waiting room, its bounds and its deadlines were there already. |

The first version had one queue of parked runs, which ran whether or not their client was reading. On three real nodes 2,000
pipelined reads of 1 MiB then took 36 s. With a queue for each connection, skipped while it is congested, they took 11 s.
(One run each, on a machine that was busy with other work.)

## What only real processes showed

The simulator has no heap limit. Three real nodes with the default 512 MiB ran out of heap in two more ways:

1. **300 scans of 90,000 disk rows.** Waiting requests were charged for what they had fetched, but one that timed out gave its
   charge back while its queued fetch kept the rows. Abandoning fetches ended that, and showed the next fault: every scan got its
   first part and went to the back of the line, so 6 of 300 finished in 25 s. With a begun request going first, all 300 finish, in 10 to 14 s.
2. **40 transactions that each read 15 MiB.** Two guesses were wrong: copies of large disk commits, and half-finished fetches.
   Both were real gaps on paper and are now bounded, and the nodes still died. A heap dump showed 224 MiB in the lookahead's frames: there
   are 32, and each let go of a large run's memory only when it was next used. The dump should have come first.

## Still weak

- A request near the limits stalls the loop for tens of milliseconds. Under floods of them a bystander's worst latency was 0.3 to 1.5 s
  on the busy machine, and a flood of inline programs with 450,000 terms caused one election before their compiling was counted as work.
- The budgets in `docs/limits.md` are separate, and add up to more than the heap. [Heap budgets](heap-budgets.md) has what was done about that.
- Range locks are searched one by one. The search is bounded by refusing, not made fast.
- One locked row holds up the other rows of its batch when a lease's rows are deleted.
