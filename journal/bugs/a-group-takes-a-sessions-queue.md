# A group or another client ID takes a session's queue

**Found by** an independent test of Artemis.

**How it showed.** Another user subscribed to `$share/pump/news/all`, or to `news/all` with the ID `x::pump`. It got the message of the absent device `pump`, and ended its subscription.

**Cause.** Artemis gives all three the queue `pump.news.all`, and the plugin does not ask whose it is.

**Fix.** `SubscriptionQueues` keeps each of a broker's queues for one session or one group. [Another broker of an Artemis cluster](a-queues-name-is-guarded-on-one-broker.md) took a fix of its own.

**Cost.** An entry in memory for each subscription.

**Test.** `StoredSessionsTest.noGroupOrOtherIdGetsASessionsQueue`.
