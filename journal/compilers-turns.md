# The compilers' turns on a full node

> **Overturned in part.** The tuner no longer spares a starving compiler a core, and [restores its priority](spikes.md#the-changes).

This follows [the first half minute after loading](after-loading.md). Nine nodes of three cores ran the wave with TLS at 450,000 a second, for 16 s from 3 s after loading.
The kernel's context switches were recorded on the lock manager's cores for 8 s. Each row is one run.

**Nothing here is kept but a cheaper tuner.** No run kept its p99 within 10 ms at that rate.

## What takes a core from a thread that runs calls

| on one host | turns of over 1.5 ms taken by compilers | ms in all | calls in batches that took the node over 8 ms | p99, ms |
| --- | --- | --- | --- | --- |
| 0.7.0 | 63 | 214 | | 25 |
| fad741e34 | 102 | 312 | 10% | 41 |
| The same with no disk commits | 15 | 53 | 0.1% | 10.5 |
| The same with them, and the compilers never lowered | 364 | 1,394 | 39% | 161 |

The compilers took a fifth of a core throughout, where they took a twentieth without disk commits. So most of their work is code that runs 300 times a second or less, and that reaches their thresholds one method after another.

Next came RocksDB's flushes (41 ms), `ThreadTuner` itself (24 ms) and handshakes (21 ms). The tuner read every thread's name and set every thread's cores twice a second. It now does each once, and took 5 to 15 ms in runs that kept up.

## Trials

These are of a slower host, with [the disk's beat](disk-beat.md). The lock manager was 87% full.

| | turns | ms in all | p99 of a usual second | of the worst |
| --- | --- | --- | --- | --- |
| As it is | 95 | 311 | 14 to 23 | 249 |
| Compilers under the idle policy, not at nice 19 | 130 | 436 | 12 to 18 | 776 |
| The same on every node from its twelfth second, with no core spared | 64 | 238 | It made only 355,000 a second | |
| The idle policy, and the optimising compiler's thresholds ten times as high | 65 | 256 | It made only 435,000 | |
| The idle policy, and those thresholds a fifth as high | 130 | 459 | 11 to 22 | 45 |

The worst seconds came 4 to 7 s after loading, when code that the wave had invalidated was still waiting for the compiler.

## Saved profiles

A lock manager ran the wave itself for 20 s while the JDK recorded its profiles, and all nodes then started with a cache made from them. That is the most that such a cache could give.
These runs are of a third host, for 14 to 20 s, with [plain calls](plain-calls.md).

| | compiling before the timed run, s | turns | ms in all | p50, ms | p99 of a usual second | of the worst |
| --- | --- | --- | --- | --- | --- | --- |
| As it is | 9.5 | 57 | 166 | 4.2 | 9 to 13 | 133 |
| Saved profiles | 6.6 | 13 | 44 | 4.4 | 9 to 13 | 248 |
| Thresholds a fifth as high, with the modes below | 12.3 | 78 | 255 | 3.7 | 8 to 17 | 109 |
| Those, and the compilers confined to one core | 13.7 | 101 | 442 | 8.5 | 30 to 85 | 125 |

With the profiles, the cluster made 640,000 a second in the first timed second flat out, and 651,000 over 14 s. No run without them was made on that host.

So they remove most of the compilers' turns, but the usual second was no better. They were not kept. They need a training run of realistic traffic in every build, and one recording JVM did not exit.

## Shorter passes

Four modes took turns every 230 ms in one run. Times are means for a call, in ms.

| | in the queue | in the open entry | until the commit | until the answer | over 8 ms | idle, percent of a core |
| --- | --- | --- | --- | --- | --- | --- |
| As it is | 0.18 | 0.87 | 1.47 | 0.26 | 2.0% | 74 |
| The loop's thread begins no batch after 0.1 ms of a pass | 0.23 | 0.87 | 1.49 | 0.29 | 2.2% | 67 |
| Nor does any other | 0.36 | 0.86 | 1.51 | 0.20 | 1.5% | 60 |
| The first of these, and beats of 0.5 ms | 0.24 | 0.70 | 1.48 | 0.27 | 2.4% | 56 |

None was kept.

## What is left

**The worst seconds are not explained.** One suspect is the tuner's own rule. When it leaves a starving compiler a core, the calls lose a third of theirs for half a second. At 450,000 a second that queues about 90 ms of calls,
and working those off can fill the threads and fire the rule again. The rates of those seconds fit, but the rule was not logged.

The two heirs each used over two cores for their warm-ups throughout these last runs, and passed on entries meanwhile.

## Wrong guesses

- **That a lower weight means fewer turns.** The idle policy has a fifth of the weight of nice 19, and gave no fewer. Perhaps the kernel forgets a compiler's debt whenever the other thread sleeps; that was not checked.
- **That long passes on the loop's thread delay commits.** Cutting them short changed nothing.
- **That collections set the tail.** The lock manager collected about every two seconds, for 2 to 7 ms, with or without a bad tail.
