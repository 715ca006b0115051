# A connection that came in as a guest got a user's roles, and outlived that user

- **Found by** an independent test with a real broker.
- **How it showed.** Artemis's guest module followed Twinlog's. A STOMP client gave a user's name and password during an outage, and was let in as a guest. After the outage it subscribed with the user's role. It still got messages 4 s after the user was deleted, while one that had connected before the outage was closed.
- **Cause.** Artemis logs a session in again whenever its cache runs out, and another module may then be the one that accepts it. The plugin followed only connections that its own module had accepted at their start. A row that is made after the connection does the same.
- **Fix.** A connection that a later module lets in gets a dormant `Login`. That wakes when a row accepts its password, and is then revoked like any other.
- **Cost.** The names of such connections join the broker's rounds of reads. If a row has that name and its hash's queue is full, the connection is closed.
- **Rejected.** Refusing these clients in an outage would lock out the users of the later modules, such as operators in a file.
- **Test.** `ClusteredBrokersTest.aGuestThatBecameAUserEndsWithThatUser`
