# `onlyWhile` gives "unknown" for a commit whose record is there (open)

- **Found by** a review of the promises against the source.
- **How it showed.** A write commits, its answer is lost in a failover, and its condition turns false. The caller gets `unknown_outcome` long before the deadline. That is none of the three promised cases.
- **Cause.** A client can learn an outcome only by sending the call again, which would run it if it had not run. So `Session.onAttached` abandons it.
- **Fix.** None was tried. It needs a way to ask for an outcome without running the call.
- **Test.** `ExactlyOnceTest.aCommitIsReportedAfterAFailoverThoughItsConditionHasTurnedFalse`, which is expected to fail.
