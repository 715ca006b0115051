# A client that had only stopped sending was refused, and still heard

**Found by** an independent test of the fixes to Aedes.

**How it showed.** A client sent a CONNECT and a message, and shut its sending side. It read CONNACK 3, and the message was published.

**Cause.** A broker cannot tell that client from one that has left, whose messages it publishes.

**Fix.** Such a connection closes with no CONNACK, unless it is denied.

**Cost.** None.

**Test.** "… and it is told of no refusal" in `adapters/test/aedes-on-redis.test.js`.
