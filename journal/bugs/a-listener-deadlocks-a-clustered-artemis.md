# A consumer's end could deadlock a clustered Artemis

**Found by** `SharedQueuesTest`, which hung once. The cause comes from reading, with no thread dump.

**Cause.** `Redistribution` took the post office's lock while it handled a notification. That lock's holder can be waiting to send one.

**Fix.** It reads the bindings without that lock.

**Cost.** None.

**Test.** None forces that order of events.
