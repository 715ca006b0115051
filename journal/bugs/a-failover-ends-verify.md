# A failover ended `verify` with no result

- **Found by** `twinlog faults short`, whose lock manager paused for 400 ms during the final comparison.
- **How it showed.** No node was compared, and the run failed. Had the lock manager died, the outcome would have been unknown.
- **Cause.** A comparison lives on one lock manager, and `Operator` asked only once.
- **Fix.** It asks again up to five times, with growing pauses.
- **What that left.** `scripts/test-upgrade` still had to repeat `verify`, which was put down to a lead that moved. The cause was a seat that had just started. It was copying the memory tables and missed the steps, in four of four tries on real processes.
  A failover before any node had reported also passed for silent seats.
- **Second fix.** Both now count as cut short, so the command asks again. A node that has seen no step for 5 s says that it is catching up.
- **A failed attempt.** Repeating for any seat that got no further made the command take 90 s beside a full disk.
- **Cost.** With no lock manager, the refusal comes about five seconds later.
- **Tests.** `VerifyFailoverTest`, `DisputeTest.aComparisonThatMeetsARestartingSeatIsWorthRepeating`
