# Naming the culprit

**The problem.** A cluster survived every fault, but could not say who was slowing it or filling its memory. The answer had to cost the wave under 2%, which is some tens of nanoseconds for a call.

## Counting

Only the last option was built. The others were judged by reading the call path.

| option | against |
| --- | --- |
| Exact counters by credential, program and table, and a sketch of keys | A hash of each key and several shared counters for each call. The maps need their own bounds |
| Trace every nth call | One scan a second is missed beside a million small calls, and that scan is the culprit |
| A short trace of every call, kept if it turns out heavy | Some stores for each step, in code that is being cut to the bone |
| **Draw by work, and outline the run afterwards** | A run that failed early is counted as if it had gone on |

Each worker subtracts a run's work from an exponential gap. The run that ends the gap is a sample, with the weight 1 / (1 − e^(−work/gap)). Its frame is still whole then, so `RunOutline` walks the plan again for the branches and the keys. The interpreter knows nothing of it.
Samples are kept as bytes, in one buffer for each second, so that no young collection copies them.

**A wrong guess:** that the gap should be a second's work over 200. When five scans a second made half of the work, they used up half of the draws and were five samples. Ten seconds had 1,006 samples. With a run's work capped at the gap, they have 1,803.

## Slow calls

Valkey's `SLOWLOG` goes by the time of execution. Here that is seldom the trouble: a call is slow because it waited for a lock, a disk or a log. But a call's object is used again before its commit, so by the time that it is known to be slow, nothing is left of it.
So a call is followed if it was sampled, is heavy, or is already late when it runs. A stalled log then shows through the samples that it catches. Each wait adds its time to a small array in the call, and only a followed call makes objects.

One ring would be emptied in a second by any overload. There are three, by magnitude, and each second has a few places for each credential.

## The cost

Two builds differ by more than 2% anyway. So a trial build switched `Tracer.onRun` off and on every tenth of a second, and summed the CPU time of the lock manager's Java threads for each state. A control had the same phases, and switched nothing.
Nine nodes of three cores with TLS, 500,000 devices, 250,000 a second, and the last 20 s of each run. No run had a failed call or a wrong answer.

| on over off, in three runs | | | |
| --- | --- | --- | --- |
| Tracing | +0.20% | +0.15% | +0.53% |
| The control | +0.43% | +0.19% | +0.29% |

So it cannot be told from nothing, at about 8 µs a run. The switch left on what is outside that method: two stores when a call is read, one when its answer is held, the clock's two readings for a wait, the credential of each disk commit, and measuring the folder every 3 s. Nobody was reading reports.

## A blind trial

An independent test started three nodes with TLS and eight credentials that all wrote every table. Three of them also made a hot row, ran a heavy scan and filled memory. Two decoys made the most calls, and read one row often.
With no knowledge of the answers, all three culprits were named from one `twinlog top`, which took 3 s. The hot row and the scan stood first in their lists.
The filler was the least clear: `top` shows which table is largest and who puts into it most, but not who wrote its bytes.
