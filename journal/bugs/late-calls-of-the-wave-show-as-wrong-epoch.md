# Late calls of the wave showed as `wrong_epoch`

**Found by** the fault runner, with seed 209195770885085, on a machine at a load of 30 to 100.

**How it showed.** Three calls of the wave failed with `wrong_epoch` in a second era.

**Cause.** This comes from reading; the run was not repeated. The wave ties a device's calls to the epoch of its broker's lease, so that error is the right answer after a reset. It always tries such a call again, and gives up only after 30 s.
It then reported the last error alone. So these calls were late, like [others after resets that come close together](f1-faults-close-together-make-calls-late.md), which is open.

**Fix.** The report now says that the deadline passed. It has no test.
