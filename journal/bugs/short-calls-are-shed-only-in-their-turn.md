# After a reset, a crowd's short calls ended with unknown outcomes

**Found by** [other seeds](f7-tests-that-pass-by-their-seed.md) of `StormTest`.

**How it showed.** Twelve clients have 60,000 calls waiting when the cluster comes back. A third have timeouts of 300 ms. In about half of the seeds, up to 591 of those ended as `unknown_outcome`.

**Cause.** A round of the clients' turns takes about 200 ms there. A call that missed its client's turn was refused only in the next, after its client had given up.

**Tried.** The earlier entry has three changes to the client's window. None could help a call that the node already held.

**Fix.** Each frame knows when its first call expires. A worker then goes through such frames and refuses those calls out of turn (`ExpiredCalls`). A call that may have run, a part of a transaction, and any call in an inbox that also holds an attach still wait for their turn.

**Cost.** One comparison for each call as it arrives. Going through the frames takes a tenth of a thread at most, and nothing while no call is late.

**Test.** `StormTest.orWithNone`, with twenty storms.
