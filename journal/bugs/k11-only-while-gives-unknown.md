# `onlyWhile` gave "unknown" for a commit whose record was there

**Found by** a review of the promises against the source.

**How it showed.** A write committed, its answer was lost in a failover, and its condition turned false. The caller got `unknown_outcome` long before the deadline.

**Cause.** `Session.onAttached` abandoned the call, since sending it again might have run it.

**Fix.** It is sent again with a timeout of zero, which only asks whether it has committed. Nodes of 0.4.0 understand that too.

**Test.** `ExactlyOnceTest`: `aCommitIsReportedAfterAFailoverThoughItsConditionHasTurnedFalse` and `aCallThatNeverRanStaysUnrunOnceItsConditionHasTurnedFalse`.

**Cost.** One round trip for such a call.
