# On Artemis, a gateway's return and a fleet's wills were slow

**How it showed.** A gateway with 5,000 subscriptions waited 14 s or more for its session. When 5,000 devices with delayed wills lost their links, with Twinlog 4 ms away, the last will came a minute late.

**Cause.** To find a queue's filters, the plugin made the queue's name for each filter of the session, and it did so for each queue. Artemis sends due wills one by one on one thread, and the plugin asked Twinlog about each there, twice: for its user's rights, and for its device.

**Fix.** A session with over 16 filters gets an index of them, which stands in for Artemis's own map and so sees each change (`FilterIndex`). Working a filter out from its queue's name was given up, since two filters can share a name, and a missed one could cost a queue.
The first will that must ask also asks for all others that are due, up to 4,096 (`DueWills`). An answer from any time after a will fell due is right, since a later return no longer cancels it.
Each one's user is read then too, and followed for ten seconds as that of an open connection is. The first fix had missed that read, and the last will was still 35 s late.

The plugin's other walks were read too. They run once at a start, or beside Artemis's own walk for a user's limit of sessions. One is left: when a group's queue loses its last consumer, its members are searched for the one that is leaving. That was not measured.

**Cost.** An index entry for each filter of a large session, and a search of the sessions for due wills, which pauses for four times its own length unless it found many.

**Test.** `FilterIndexTest` and `DueWillsTest`, which do not cover the users' reads. On real brokers, in one run each, the gateway had its messages after 0.2 s, as without the plugin. The last of 5,000 wills came 3.5 s after it was due, against 1.3 s without it.
