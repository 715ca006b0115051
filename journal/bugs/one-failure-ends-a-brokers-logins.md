# One exception ended a user's logins and revocations, or a broker's reconnecting

**Found by** an independent test of the brokers.

**How it showed.** A listener threw once. The user's other connections were never closed, and it could not log in again. An `Error` did that to everybody. A token file that was missing for a moment after a restore left Artemis refusing devices for good.

**Cause.** The exception left a batch of reads, a thread's turn or the retry of a connection half done, inside a future that nobody read.

**Fix.** `Callbacks.run` logs whatever a listener or a task throws, and the work goes on. Making a new client is tried again each second. The agent closes an adapter's socket if a task for it fails, and the adapter resumes.

**Cost.** None.

**Test.** `LoginsTest.aListenerThatThrowsSpoilsNoOtherLogin` and `BrokerTest.aBrokerGoesOnAfterARestoreThoughItsFirstNewClientFails`.
