# An embedded node's warm-up ran on after `kill()`

- **Who found it.** An independent test of embedding in 0.8.0.
- **How it showed.** An application started one node of three and killed it. A thread of that node went on.
- **Cause.** Nothing stopped or joined the thread of the first warm-up.
- **Fix.** The node owns it, as it does its other parts. The warm-up is broken off at its next pass, and the next node of that JVM makes it.
- **Cost.** `kill()` waits for that pass.
- **Test.** `TwinlogServerTest.manyLivesInAJvmWithNoFlagsLeaveNothingBehind`
