# A group took the messages of a member's own subscription

**Found by** an independent test of Artemis.

**How it showed.** The client `billing` subscribed to `$share/billing/jobs` and to `jobs`. Once another client had joined the group, it got only 14 of 20 messages, and 10 of 20 after it had left the group.

**Cause.** Artemis gives both subscriptions one queue. The plugin looked for such a clash only with other sessions.

**Fix.** The later of the two gets a reserved name, even if both are in one packet.

**Cost.** A connection remembers the name of each of its subscriptions' queues. [A session that was stored with both](a-stored-session-shares-its-groups-queue.md) had a fix of its own.

**Test.** `StoredSessionsTest.aMembersOwnSubscriptionIsApartFromTheGroupThatHasItsName`.
