# Doing a call's first work before it reaches the loop

> **Overturned.** [A worker now takes a call from its socket to its answer](request-path.md).

**Result.** The connection's I/O thread builds a call's keys, hashes and new rows. Flat out on nine nodes, the wave went from 306,000 to
409,000 a second and the claim from 415,000 to 484,000. That is on the slower of two kinds of machine, and with the smaller changes of
[pacing](pacing.md) included.

## The problem

At 95c25c3 the lock manager's loop was 99% busy, at 1.7 µs a wave transaction on the faster machine. A sixth of its profile needed no
table: parsing arguments, encoding keys and rows, and hashing each key two or three times. Four I/O threads were 15% busy.

## The options

A scratch benchmark, never committed, drove one real node with the wave and no sockets. A second thread made the requests, so that they
came from another core as real ones do. Figures are the loop's CPU in ns a transaction, the median of 30 rounds of 100,000. The machine was
shared and its speed drifted, so builds ran side by side, and only a row can be compared.

| | Before | Built once, on the loop | **Built on the I/O thread** (bcb703b) |
| --- | --- | --- | --- |
| Wave | 1,317 | 1,209 | 1,051 |
| Wave, a follower applying it | 423 | 374 | 359 |

The middle column is the same code with the I/O thread's call left out, so it has no commit of its own. On nine real nodes, with the machine
busy, it gave 420,000 a second against 503,000, one run each.

Against 7dde227, alternately, `bench measure peak` and `cpu` for 6 s on 32 otherwise idle Zen 3 cores:

| Thousands a second | 7dde227 | 45c525e |
| --- | --- | --- |
| Wave | 306, 326, 300 | 409, 404, 418 |
| Claim | 415, 406, 446 | 478, 484, 491 |

**Why it is safe.** What is prebuilt is only a cache. It names the plan that it was made for, and a run under any other plan ignores it. Whatever
fails while it is built is left out, and the run meets the same failure if it comes to that step. A lease is still checked on the loop.
At first the simulator's seeds said nothing about any of this, because their workload never ran a prepared program twice. Half of its one-shot transactions now
share prepared programs, and `LanguageTest` runs its random ones a second time.

**What it costs.** A waiting call takes about four times the heap, within a cap of eight times its arguments. And the loop must now fetch
about 13 cache lines a call from another core where it fetched about 4, which gave back over half of what was saved.

## Smaller attempts

| Change | Gain in the scratch benchmark | Kept |
| --- | --- | --- |
| Skip cache lines that are listed twice, and store the loaded words instead of adding them up (b7a830a) | 3 to 6% | yes |
| Volatile loads whose result is unused | 40% slower: the compiler removes them | no |
| Looking ahead over 32, 64 or 128 calls | 64 is 2% better than 32; 128 is the same | 64 |
| Entries of 16 or 32 KiB, to keep their buffers in the cache | none | no |
| An index beside each session's outcomes | under 3% on the claim, for 23 MB at the most sessions | no |
| Hash segments five-eighths full | none | no |
| Compact object headers, AVX2 only, more or less inlining, other allocation prefetch, a 16 MB young generation | none | no |

A C program showed what Java's lack of a prefetch instruction costs on the faster machine: 34 ns to load four lines from a random place by adding
them up, 17 ns by loads that nothing uses, and 15 ns with `prefetch`.

## What is left

The saturated loop at 8573821, on nine nodes:

| Share | What |
| --- | --- |
| 37% | Running programs; half of that is in the tables, and no method is above 4% |
| 22% | Finding and loading rows ahead |
| 14% | Fetching calls from the I/O threads' cores, and noting their keys |
| 10% | Entries, outcomes and answers |
| 5% | Waking other threads |
| 12% | The rest: the disk log, Raft, sockets |

With 1,000 clients a call costs twice as much, and that too is spread thinly: a miss each on the client's link, backlog, session and lease, while the
I/O threads spend a system call on nearly every call and answer. Sharing one plan among connections gave a third more (266,000 to 361,000 flat out).
Grouped hand-overs, eight I/O threads, lazier confirmations and Nagle's algorithm gave nothing that could be measured, until [a second attempt](many-clients.md) combined the first three.

## A queue makes the node slower

Flat out, with 4,096 calls open, the wave gave 748,000 to 921,000 a second at 78ee608. Offered 600,000 for 40 s it fell behind for 15 s on end, and worked the queue off at
little more than it was offered. With a queue the longest gaps went from 3 to 6 ms, though hardly any collection took over 4.5 ms. The suspects are that collections must copy the waiting
calls, which are now larger, and that the calls have left every cache by their turn. Whether the host's other tenants started it was not found out, and no remedy was tried. The first to try was to
keep a long queue as undecoded frames. [A later profile](many-clients.md#the-backlog) found the clients to be the larger cause.

## What it cost elsewhere

7dde227 against 38b81b4, alternately, three runs each of `bench measure peak --seconds 4` on the Zen 3 machine, in transactions a second:

| | Before | After |
| --- | --- | --- |
| Rows of 6,000 B, too large to build ahead | 86,000, 82,000, 86,000 | 71,000, 94,000, 95,000 |
| One call at a time | 1,187, 1,155, 1,215 | 1,121, 1,174, 1,153 |
| Sixteen at a time | 16,200, 17,500, 16,900 | 15,900, 16,100, 17,700 |
| All nine nodes and the driver on eight cores | 104,000, 111,000, 117,000 | 124,000, 128,000, 149,000 |

## Wrong guesses

- **That all the moved work would be gained.** A line from another core costs as much as one from main memory: 200 ns between most pairs of these cores.
- **That a dozen small savings would add up to half.** They added up to a twentieth.
- **That a new lock manager is slow for half a second only because its code is cold.** At 400,000 a second the slowest call after a kill took 589 ms, and
  388 ms with 500 users instead of 100,000. So a third is its empty row cache. Nothing warms a follower's cache yet.
