# An agent's new credential closed all of RabbitMQ's connections

Found by reading the code, and fixed before its release.

**How it showed.** After `twinlog brokers add`, an agent that was restarted within a minute, to use the new token, had no checkpoint. It then closes every connection.

**Cause.** The command gives the broker a table of its own, and copied its key there, but not its checkpoint.

**Fix.** `Secrets.separate` copies both.

**Cost.** None.

**Test.** `UndoneChangesTest.aBrokerThatGetsItsOwnCredentialKeepsItsCheckpoint`.
