# A call's last repeat could hide why it was refused

- **Found by** running `StandbyTest` on crowded cores. 0.7.0 has the bug too, for any refusal that lasts.
- **How it showed.** A write to a standby got `timed_out: its time ran out before it could run`, and not `unavailable: this site is not the primary`. Both mean that it was not applied.
- **Cause.** The client repeats a refused call until its deadline. If the last repeat left just in time and arrived just too late, the node's `timed_out` was the answer. One that was too late to leave already gave the last refusal.
- **Fix.** A repeat that began in the later half of the timeout and ran out of time gives the last refusal too. One that began earlier spent most of the time on something else, such as a lock, and still says so.
- **Cost.** None.
- **Test.** `DeadlineTest.aCallThatRunsOutOfTimeNamesWhatTookMostOfIt`.
