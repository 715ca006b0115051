# By default, the messages that Aedes set aside were gone

**Found by** a review of the known limits.

**How it showed.** A program that did not listen for `undelivered` got a warning with their number, and nothing else.

**Cause.** They were only an event.

**Fix.** They wait in the store's queue of the reserved ID until the program listens. Retained messages would need no listener, but every SUBSCRIBE with a wildcard would search them, and they would pass by the denials of their topics.

**Cost.** That queue grows until somebody listens.

**Test.** "has what is set aside kept until the program listens" in `moves.test.js`.
