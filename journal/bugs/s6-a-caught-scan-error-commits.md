# A transaction that caught the error of a continued scan committed

**Found by** an independent test of the clients.

**How it showed.** A table was dropped and made again between two pages. In `transact`, a function that caught the `no_such_table` of `tx.scan` committed its writes, though any error should end the attempt. If the table was only dropped, nothing committed.

**Cause.** `Transaction` checked where a scan or a count began outside its chain of round trips, so the commit did not learn of the failure.

**Fix.** The check is part of that chain. A node that is behind may have served the page, so the attempt first confirms its reads, and runs again if they were old.

**Test.** `ContinuedScanTest`: `aTransactionThatCatchesTheErrorOfAReplacedTableCommitsNothing` and `assertRefusedEverywhere`. It was also seen gone on three processes.

**Cost.** None. The round trip that confirms the reads was made before too, when the error left the function.
