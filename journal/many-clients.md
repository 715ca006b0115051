# A thousand clients, and a deep backlog

> **Overturned in part.** The I/O threads and their hand-overs to the loop gave way to [workers](request-path.md).

**Result.** With 1,000 clients the highest rate within 10 ms rose by 16% on Zen 3, where flat out nothing changed. On Zen 5 it is 195,000 to 256,000 on a busy host, under half
of the rate with nine clients, and was 452,000 in one search on a quiet one. The goal of 70% is missed.

## The problem

A client with one call at a time cost the loop 2.15 µs a call, against 1.1 µs with nine clients. The profile put about 40% of that in what is done once
for each frame or client: a task for the loop, the backlog's lock, two atomic counters, the lease's row, the session. Most of those lines were last written on another core.
The four I/O threads were 90% busy, over half of it in the kernel.

## The steps

`bench measure peak --brokers 1000` on 26 Zen 5 cores, with the profiler running and other work on the other six. One run each, and a run varies by 10%.
So the steadier guide was the share of the loop that goes on running programs and loading rows, which none of these steps changes.

| Step | Thousands a second | That share |
| --- | --- | --- |
| Before | 458 | 45% |
| The loop owns each client's queue and counters; an I/O thread hands over 32 calls at a time; eight I/O threads | 395 | 44% |
| All that arrives while the loop is busy crosses together, and is loaded in rounds before it is used | 440 | 50% |
| All open leases are remembered, not the last; small outcomes are confirmed every 250 ms, not 25 | 487 | 54% |

The second row removed every lock and atomic, and gained nothing: the misses only moved. A miss costs less only when it overlaps others, and the groups were presumably too small for that.

## How many I/O threads

| Zen 5, 26 cores | Four | Eight |
| --- | --- | --- |
| 1,000 clients, highest rate, one search each | 355,000 | 452,000 |
| Nine clients, flat out | 930,000 and 885,000 | 871,000 and 725,000 |
| Nine clients at 60,000: CPU-seconds for 100,000 | 8.5 and 8.6 | 9.2 and 10.1 |

Each wins one case, so a node uses four until it has 128 connections. The two columns were one build with a setting, so neither has a commit of its own.

## Against the old code

d44dc6a against e05f5c9 in the first row and 433a7cd in the rest, alternately, on 32 Zen 3 cores. The old build's first run in the first row, and two runs of each build in the rest, lost
about a minute of CPU or more to the host's other tenants.

| Thousands a second | Before | After |
| --- | --- | --- |
| 1,000 clients, highest rate | 85, 139, 136 | 168, 159, 158 |
| 1,000 clients, flat out | 265, 265, 209 | 260, 252, 200 |
| Nine clients, flat out | 330, 415, 411 | 425, 479, 300 |
| The claim, flat out | 398, 548, 496 | 565, 567, 526 |
| Commits at three times capacity, % of the peak | 72, 84, 71 | 83, 85, 71 |

Only the first row is clear of the noise. On the busy Zen 5 host, nine clients flat out gave 615,000 and 627,000 at 20153e2, against 721,000 and 702,000 at fb700cb, alternately.

## The backlog

At three times capacity the loop was only 76% busy. The clients starved it: a sixth of their time went on a priority queue of 50,000 unsent calls, nearly all of which
had arrived in order. New calls now wait in a plain queue, and only those that come back are sorted. On Zen 5 the share went from 55, 66 and 82% to 89 and 86%, and later, on a busy host, 87, 77 and 98%.

## Wrong guesses

- **That a long queue should be kept as undecoded frames**, as [an earlier note](work-before-the-loop.md#a-queue-makes-the-node-slower) proposed. Under overload, collections took 4% of the time and fetching calls 5% of the
  loop, so that could gain a twentieth. It was not built.
- **That a frame's loan covers its place in the queue.** Frames used to merge into one batch. Without that, a one-byte ping held 200 bytes against a loan of 16, and twelve clients that
  read nothing exhausted the lock manager's heap in 20 s. A review found it; 7b60f11 charges each frame 256 bytes more.

## What is left

With 1,000 clients even the unchanged work takes 1.1 µs instead of 0.8, probably because some fifteen other busy threads share the machine's cores and caches. About a third of the loop still goes on sessions,
answers and hand-overs. Each call costs the two sides up to four system calls, which only a client that waits for more calls could avoid.
