# A planned stop ended HTTP watches with a final error

**Found by** an independent test of the clients.

**How it showed.** The last line said that the client was closed, and was not retryable.

**Cause.** A stop closes the node's own clients, as a revoked credential does.

**Fix.** While the node is stopping, that end is written as retryable, with the version to resume after.

**Test.** `HttpClusterTest.aNodeThatStopsSendsItsWatchersElsewhere`.

**Cost.** Nothing.
