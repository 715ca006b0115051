# Connected clients lost messages while Twinlog was down

An independent test with real brokers found it. In an outage, acknowledged messages and wills were thrown away, a SUBSCRIBE deleted a durable queue, and devices were dropped. A new key dropped them too.

**Cause.** Artemis logs each user in again when its cache entry expires. The login module asked Twinlog each time, and turned an outage into a denial, which Artemis cached for every connection of that user.

**Fix.** `Logins` keeps each accepted login for as long as a connection refers to it, and the module answers from there. Roles are read again in the background. Artemis shares its cache among connections, so a login that is in use would now admit new ones too. MQTT connections are checked by `Turnstile`, and others when they create a session.

**Test.** `ClusteredBrokersTest.connectedClientsLoseNothingWhileTwinlogIsDown`. Since 0.6.0 a new key or a disabled user [does close connections](a-deleted-user-keeps-receiving.md).

**Cost.** A change of roles takes up to two of Artemis's intervals to reach an open connection, where it took one.
