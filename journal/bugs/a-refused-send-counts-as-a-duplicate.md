# Artemis dropped the repeat of a refused send as a duplicate

An independent test of the brokers suspected it from the code, and the test below showed it.

**How it showed.** A send with a duplicate ID met the replacement of a shared queue, and was told "Send it again". The repeat was acknowledged, and reached no queue.

**Cause.** Artemis caches the ID before it asks plugins about the route, in a transaction of its own. After a plugin's refusal it never ends that transaction, so the ID stayed.

**Fix.** `QueueTraffic` rolls that transaction back. A client's own is still only marked.

**Cost.** None.

**Test.** `SharedQueuesTest.aSendThatWasRefusedIsNoDuplicate`.
