# In an Artemis cluster, a group on another broker shares a session's messages

**Open.** Found by a review.

**How it shows.** A user that may subscribe to `alerts` joins `$share/gauge/alerts`, and draws messages that the device `gauge` on another broker should get. And a group whose name is taken on only one broker has two queues, so two members get each message.

**Cause.** The cluster takes queues of one name for one queue, and does not say whether a remote one is a session's or a group's.

**Why it is open.** Refusing a group whose name is a client ID would let any device block a group. Other names for all groups would split each group during an upgrade.

**Test.** `StoredSessionsTest.noGroupOnAnotherBrokerGetsTheNameOfASessionsQueue`, which is expected to fail.
