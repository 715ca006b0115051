# Tests that fail by chance

## The problem

About every second run of `.ci/run` failed, each time in another test with real processes.

## The search

Test classes were run over and over, each in a JVM of its own, three to seven at a time on eight cores that other work shared. CI runs three on eight cores.
That made them two to five times slower than in CI. Each failure's folder was kept, since the nodes' logs usually gave the cause.
Of 411 runs of 209 classes, 12 failed. Most classes ran only once, so this cannot show that a failure of one run in twenty is gone.

| test | failed | cause | change | since |
| --- | --- | --- | --- | --- |
| `HttpLimitsTest.watchersThatStopReadingHoldUpNobody` | 3 of 10 | [A busy node ended its watches](bugs/a-busy-node-ends-its-watches.md) | The product | 0 of 23 |
| The same | 1 of 20 | `/metrics` took over its 3 s | It asks again after that refusal alone | 0 of 3 |
| `StandbyTest` | 1 of 8 | [A last repeat hid its refusal](bugs/a-last-repeat-hides-its-refusal.md) | The product | 0 of 5 |
| The same | 1 of 8 | An order took over its 3 s, behind a transaction of 15 MB | It asks again after a timeout alone | 0 of 2 |
| `DivergenceTest` | 1 of 1 | A routine comparison, 10 s after a seat returns, found the stray row before `twinlog verify` did | The command is tested at feature level 6, which has no routine, and the routine at 7 | 0 of 6 |
| `DeviceTrafficTest` | 1 of 2 | With thousands of calls open, a pause of the fake store shifted the balance of admissions and releases. This was read from the code | The devices are counted with 64 calls open | 0 of 6 |
| `RealClusterTest`, with five and nine nodes | 3 of 6 | Three of them ran at once. A JVM took 15 s to start, so a reset outlasted the calls' 30 s | None | |
| `CrowdTest` | 1 of 1 | The lead moved, as it should from a starved node. CI gives this test eight cores of its own | None | |

Reading found one more. The brokers' tests took a port from the kernel and gave it back, seconds before RabbitMQ or Artemis listened there. They now reserve ports below the kernel's range.

## What was learned

- **New background work is the likeliest cause.** Audit commits and routine comparisons both broke older tests that assumed a quiet cluster.
- **Crowding found more than reading.** None of the twelve failures was foreseen by reading the tests.
- **Two were bugs of the product**, in what a busy node or its client tells the caller.

## A second search, for 0.9.0

- [A paused node answered once more](bugs/a-paused-node-answered-once-more.md), which failed a run of CI on a slower machine.
- The tests of Artemis retried refusals without end in seven places, and the adapters' tests in one. A dead node then hung the run, and named nothing. Each now fails after two minutes, with the last refusal.
- A broker in a process of its own counted as ready by three lines of its log. It now looks at its own state, and makes a file. The adapters' tests still wait for what the examples, Redis and RabbitMQ print.
- `Fleet.crash` copied a running journal, whose files can be renamed meanwhile. It now copies again until the list of files has held still. That failure was never seen.
- `.ci/run` stopped at its first failed stage, so each run showed one failure. It now runs them all, and the scripts share the lanes of the Java tests.

## What is left

- HTTP routes have 3 s by default, and most tests over HTTP keep that. A harness that repeats every retryable refusal was not built, since it would hide the refusals that tests look for.
- A starved lock manager hands the lead on. `StatusPageTest` and `CrowdTest` assume that it stays.
- The scripts for upgrades, the tarball, the chart and `twinlog faults short` were not repeated in this way.
