# Two tests with deadlines were crowded out by other tests

- **Found by** CI.
- **How it showed.** `scripts/test-upgrade` had 11 failed calls in one run and 125 in the next, with no wrong answer. In the second run, `faults short` beside it had 157. The first of those were calls of one busy disk row.
- **Cause.** The upgrade test ran eight clusters at once on eight cores, with a load average over 90. In both runs the failures began while every node was still of 0.6.0. The logs of `faults short` were not kept, so its cause is only inferred. Its busiest row gets 18 commits a second, one after another, so commits of over 55 ms overload it. It began beside five builds and two installations. On that machine, one busy writer raises the mean flush from 0.6 to 32 ms, and the host at times takes a third of the processors.
- **Fix.** The three loads run on cores of their own, after everything else. Their rates, deadlines and checks are as they were.
- **Cost.** `scripts/test-upgrade` with no argument takes longer.
- **Test.** `.ci/run`
