# In an Artemis cluster, a group on another broker shared a session's messages

**Found by** a review.

**How it showed.** A user that may subscribe to `alerts` joined `$share/gauge/alerts`, and drew messages that the device `gauge` on another broker should get. And a group whose name was taken on only one broker had two queues, so two members got each message.

**Cause.** The cluster takes queues of one name for one queue, and does not say whether a remote one is a session's or a group's.

**Fix.** A comment in the queue's filter says so, and reaches every peer. `RoutingNames` gives each peer's queue the name that its subscription has on this broker. No broker need agree with another, so it holds for queues that are made at the same moment, or while apart.
Older queues get the comment when their broker starts.

| other option | why not |
| --- | --- |
| Refuse a group whose name is a client ID | Any device could block a group |
| Other names for all groups | Each group would be split during an upgrade |

**Cost.** Two entries in memory for each subscription of the cluster. A subscription is refused if its rival arrives just as its queue is being made, and succeeds when it is repeated. It takes effect once both brokers are upgraded.

**Tests.** In `StoredSessionsTest`: `aSessionAndAGroupOfOneNameShareNoMessagesAcrossBrokers` and `aGroupWhoseNameIsTakenOnOneBrokerGetsEachMessageOnce`.
