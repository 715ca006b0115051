# A consumer's end could deadlock a clustered Artemis

**Found by** `SharedQueuesTest`, which hung once. The cause comes from reading, with no thread dump.

**Cause.** `Redistribution` took the post office's lock while it handled a notification. That lock's holder can be waiting to send one.

**Fix.** It reads the bindings without that lock.

**Cost.** None.

**Elsewhere.** A review found the same look-up in the check of a message that finds no queue. That runs under a queue's lock when a divert passes an expired message on. Both now use `Routes`.

**Tests.** In `ClusteredQueuesTest`: `newsOfAConsumerDoesNotWaitForThePostOffice` and `norDoesAMessageThatFindsNoQueue`.
