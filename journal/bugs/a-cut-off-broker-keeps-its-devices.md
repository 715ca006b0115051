# A broker that is cut off keeps a revoked user's devices, and a limit can be passed

**Found by** a review of the known limits.

**How it shows.** Until the broker is back, a disabled user's devices stay connected there. Once its lease has ended, their places go to others.

**Why it is open.** The broker cannot tell this from an outage, which must drop nobody. See [the arguments](../no-fix-arguments-agent.md).

**Test.** Each test of `CutOffBrokerTest`, which is expected to fail.
