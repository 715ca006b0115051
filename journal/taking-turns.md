# Two threads taking turns at the loop

**Result.** It gained nothing on nine nodes, and was removed. Added in `fc70394`, removed in `8573821`.

## The idea

A third of the loop's time goes on bringing calls and rows into its cache. [Splitting execution by key](split-execution.md) would
parallelise everything, but locks, indexes, undo and the simulator's exact replay all span the shards. This design kept one order and one
thread at a time, and parallelised only the waiting.

A pass's calls were cut into parts of 128. Two threads each took the next part, looked ahead for it into their own cache, waited for a baton, and ran it.
So one always ran warm while the other fetched. Only the lookahead raced with the running thread. It wrote nothing, its searches were bounded, and the whole
address range was mapped readable, so that a stale pointer could not fault. A part whose thread was late was run cold by the other.

On paper the loop falls from 1,000 ns a transaction to about 680, the serial part.

## The figures

The engine alone ([method](work-before-the-loop.md)), in ns a transaction:

| | One thread | Two, best rounds | Two, worst runs |
| --- | --- | --- | --- |
| In all | 940 to 1,040 | 660 to 700 | 930 to 1,090 |
| Of it, running | 580 | 580 | 800 to 900 |

Nine nodes flat out, alternately, in thousands a second:

| | One thread | Two |
| --- | --- | --- |
| Wave, 24 Zen 5 cores | 667, 811, 692 | 646, 719, 725 |
| Wave, 32 Zen 3 cores on a busy host | 225, 294, 324 | 288, 247, 328 |
| Claim, the same | 332, 320, 340 | 308, 362, 304 |

A first single pair had given 689 against 826, which was noise or luck.

## Why

A cache line takes 45 ns between cores that share a last-level cache, and 200 ns between others. Of these virtual machines' pairs of cores, at most a quarter shared
one, and which did changed from minute to minute. The engine's two speeds fit that, though the placement was not recorded during those runs.
When the baton moves, so does everything that a run writes: free lists, segment counts, the open entry, the undo. That cost what the overlap saved.

Tried against it, with no gain: parts of 64 and 256; three threads; segment counts apart from the directory, and then sampled; reading each table's header once a
part; fresh buffers for each entry; conditional card marks.

It would probably give 1.4 times on a processor with one shared cache, or with the two threads pinned. That did not pay for racing reads and a spinning core.

## What it says about the next step

Any design that passes a transaction between cores pays about what it saves here. Running programs speculatively on the I/O threads, with the loop checking the
values read, was costed from the same profile at 700 ns, and not built. To go much further, a call must be decoded, run and answered on one core, against
tables that allow concurrent writers, and only its place in the order and its row images may leave that core.
