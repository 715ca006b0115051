# Watchers that had stopped reading made a node refuse its metrics

**Found by** CI, where `HttpLimitsTest.watchersThatStopReadingHoldUpNobody` failed once.

**How it showed.** While 64 HTTP watchers of 1 MB rows read nothing, 42 of 4,320 requests for `/metrics` got `overloaded`. The status, and any other answer of over 1 KiB, was refused at the same moments.

**Cause.** Watched changes and answers share one pool. Several threads can each find room for a batch of changes and then all take it, so the pool is overdrawn until the watchers are closed. An answer that found no room was refused.

**Fix.** One answer at a time, of up to 2 MiB, is held beside the pool, as in the pools of the binary protocol. It is in the socket at once unless its reader stalls too, and such a reader is closed within a second.

**Tests.** `AnswerWriterTest.modestReadsAreAnsweredInTurnWhileSlowReadersHoldThePool`, and `onlyOneModestAnswerIsHeldBesideThePool` for the bound.

**Cost.** A node can hold 2 MiB more.
