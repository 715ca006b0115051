# A transaction that catches the error of a continued scan commits (open)

**Found by** an independent test of the clients.

**How it showed.** A table was dropped and made again between two pages. In `transact`, a function that caught the `no_such_table` of `tx.scan` committed its writes, though any error should end the attempt. If the table was only dropped, nothing committed.

**Cause,** from reading the code. `Transaction.scanAsync` checks where the scan began outside the chain `latest`, so the commit does not learn of the failure.

**Fix.** None was tried. Let the error leave the function. The check could move into that chain.

**Test.** `ContinuedScanTest.aTransactionThatCatchesTheErrorOfAReplacedTableCommitsNothing`, which is expected to fail.
