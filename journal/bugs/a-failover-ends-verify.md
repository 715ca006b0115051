# A failover ended `verify` with no result

- **Found by** `twinlog faults short`, whose lock manager paused for 400 ms during the final comparison.
- **How it showed.** No node was compared, and the run failed. Had the lock manager died, the outcome would have been unknown.
- **Cause.** A comparison lives on one lock manager, and `Operator` asked only once.
- **Fix.** It asks again up to five times, with growing pauses.
- **Cost.** With no lock manager, the refusal comes about five seconds later.
- **Test.** `VerifyFailoverTest`
