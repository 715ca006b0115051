# In an Artemis cluster, an ended session takes and gives messages

**Found by** an independent test of Artemis.

**How it showed.** After a clean start on another broker, a device lost 10 of its new session's 20 messages, or got the ended session's. A scale-down revived an ended session, or lost the present one's messages.

**Cause.** A broker discards a marked session only when its device returns. Until then the cluster takes the two queues of one name for one queue.

**Fix.** Each broker watches the marks, and discards at once. A clustered one catches up before it joins its peers, and holds the CONNACK of a clean start until the discard. [A broker that is late](a-late-broker-keeps-an-ended-session.md) is an open bug.

**Cost.** Each Artemis hears every change of `mqtt_sessions`, and reads the rows of its sessions after a gap. In a cluster, such a CONNACK waits up to 1.3 s, and a start up to 30 s.

**Test.** `StoredSessionsTest.anEndedSessionGoesThoughItsDeviceNeverReturns` and `aSessionThatEndedWhileItsBrokerWasDownGoesAtItsStartAndLeavesItsGroupsQueue`.
