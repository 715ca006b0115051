# A keyed repeat ends unknown if its version was never noted (open)

- **Found by** a review.
- **How it shows.** A keyed request writes only memory tables, and its caller dies before it has the answer. Once the commit has left the nodes' history, a repeat gets `unknown_outcome`. The message says that it has committed, and it does not run again.
- **Cause.** A worker learns a transaction's position only after its rows are written, so the caller notes the version in a second transaction.
- **What a fix needs.** The worker would patch the record in the table and in its batch as it places that batch, or the lock manager would keep the keys itself. Neither was tried. A later version will not do, since the caller may have died after passing the true one on.
- **Test.** `KeyedCallTest.aRepeatIsAnsweredThoughItsFirstCallerDiedLongBefore`, which is expected to fail.
