# The status does not say that the credentials are held

**Open**, and no test shows it yet.

**Found by** an independent test of the operator's tools.

**How it shows.** After a power cut and `seats lost`, every node is ready, and refuses each token but root's until `credentials confirm`. The status gives no sign of it.

**Cause.** The status reports what a node waits for to be ready, and the hold is no part of that.

**What changed.** The answer of `seats lost` names the command.
