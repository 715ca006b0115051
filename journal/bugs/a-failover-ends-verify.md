# A failover ended `verify` with no result

- **Found by** `twinlog faults short`, whose lock manager paused for 400 ms during the final comparison.
- **How it showed.** No node was compared, and the run failed. By reading: had the lock manager died, the command would have waited ten minutes for it.
- **Cause.** A comparison lives on one lock manager, and `Operator` asked only once.
- **Fix.** It asks again up to five times, with growing pauses, and looks for the lock manager anew each minute.
- **Cost.** With no lock manager, the refusal comes about five seconds later.
- **Test.** `VerifyFailoverTest`
