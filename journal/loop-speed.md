# What the lock manager's loop spends its time on

> **Overturned.** The loop no longer runs the calls: [workers do](request-path.md).

## The problem

The target is 600,000 wave transactions a second, which leaves the loop 1.67 µs for each. The first whole cluster peaked at
188,000 with the loop fully busy: 5.3 µs. The tables alone had done the same work in 0.77 µs, so the guess was that the rest
was interpreter overhead and would be easy to remove.

Two instruments were used. Whole clusters ran on an otherwise idle 32-core virtual machine whose host had other tenants; one build's
peak varied there by half between hours. A scratch benchmark drove the engine alone, with no sockets, and counted thread CPU time on a
machine at a load of 50 to 90; its figures are the best and the median of 90 rounds. Steps of a few percent cannot be told from noise by either.

## The steps

| commit | change | evidence |
| --- | --- | --- |
| `cdf8d63` | Look ahead over 32 programs and load their slots and rows together, in two rounds (the displaced connection depends on the client row) | Doubles the tables' own speed ([table-layout](table-layout.md)). In from the start. |
| `61c5764` | Outcomes go into a byte log for each client, indexed only when a call is resent | The hash map had been 10% of the leader's loop and 20% of a follower's; the log is about 3% of the leader's. |
| `5c891ad` | The lookahead leaves its parsed arguments and keys to the real run; a run of one lease is checked once; the requests are loaded together before anything else | Engine alone: 2,147 / 3,481 ns to 1,695 / 2,713 ns. |
| | Another collector | See [collector](collector.md). |
| `96378ee` | Frames that arrive while the loop is busy join one batch, and the lookahead spans connections | Open-loop clients send a few calls a frame, so batches had never grown with load. |
| `144dd7e` | A full row cache admits one row in eight; waiters are searched only when one may be overdue | Under constant misses, the search of the waiters alone was 9% of the loop. |
| `d9d75ed` | Locks in a tree of hashed key columns, with shared locks apart | Taking and releasing locks fell from 41% of the loop to 27% under interactive admissions. |

## What is left

A profile of the saturated loop after the third step (`perf`, three nodes, 4.6 µs a transaction on the loaded machine):

| share | what |
| --- | --- |
| 27% | Waiting for rows and slots, in the lookahead. About eight pages a transaction, already overlapped. |
| 9% | Waiting for the requests, which another core decoded |
| 8% | Copying rows, into the entry, the undo and the two windows |
| 10% | The kernel: waking I/O threads, reading acknowledgements |
| 46% | The rest, with no method above 4% |

## Wrong guesses

- **"It is the interpreter."** The lookahead's loads and the first touch of each request cost as much as all of it. With tables small enough
  to fit the cache the engine was hardly faster (1,355 / 2,274 ns against 1,864 / 2,220 ns), because its input and its freshly allocated output were still cold.
- **"It is the pattern switch."** A sampling profiler put a quarter of the time in the `switch` that routes requests. Replacing it changed nothing. The
  hot instructions, read with `perf` and a debugger, were the first loads of the request objects in an inlined callee. Line attribution in
  inlined code is not to be trusted for cache misses.
- **"It is store forwarding, or the AVX-512 copy stubs."** Four sets of compiler flags were within 12% of the defaults, and none was better.
- **"The tables get no huge pages."** One reading said so; it was taken after the benchmark had dropped its tables.

Java has no prefetch instruction, so the lookahead's loads stall the loop instead of overlapping its other work. That, and one thread, is
where this design ends: see [split-execution](split-execution.md). The later steps are in [work-before-the-loop](work-before-the-loop.md) and
[taking-turns](taking-turns.md).
