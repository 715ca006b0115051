# After a reset, a crowd's short calls end with unknown outcomes

**Open.**

**Found by** [other seeds](f7-tests-that-pass-by-their-seed.md) of `StormTest`.

**How it shows.** Twelve clients have 60,000 calls waiting when the cluster comes back. A third have timeouts of 300 ms. In about half of the seeds, up to 591 of those end as `unknown_outcome`.

**Cause.** A round of the clients' turns takes about 200 ms there. A call that misses its client's turn is refused only in the next, after its client has given up.

**Tried.** The earlier entry has three changes to the client's window. The lock manager would have to shed calls out of turn.

**Test.** `StormTest.orWithNone`, which is expected to fail.
