# A busy node failed its operators' requests

**Fixed.** **Found by** a review of `StandbyTest`, which repeated them without bound.

**How it showed.** Behind one transaction of 15 MB on a crowded machine, the status, the metrics and a site's orders failed over HTTP.

**Cause.** They had the 3 s of a data call. A forced promotion also needs the link to be silent for a second more than two of its rounds, which can be longer than any call. And only `switch` repeated a fence of unknown outcome.

**Fix.** Those routes have 10 s, and `/v1/ready` keeps its 3. A forced promotion is repeated up to twelve times while the link stays silent, and every fence is repeated if its outcome is unknown. The test asks once again.

**Cost.** A promotion that is refused says so after 10 s over HTTP.

**Test.** `OperatorRoutesTest`, `OddSwitchesTest` and `StandbyTest`.

## The status and the metrics

A longer wait only moves the limit, and Prometheus gives up after 10 s. The node now takes a status every 5 s. If the loop is 3 s late with a new one, `OwnStatus` gives the last, which says its age and is not ready.
That costs the loop one status in 5 s. `BusyNodeTest` blocks the loop, and failed without this. `HttpLimitsTest`, `DivergenceTest` and `ContinuousBackupTest` again need an answer to their first request. `twinlog status` uses the binary protocol, and still waits for the loop.
