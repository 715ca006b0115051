# A message of QoS 2 that was repeated after a move arrived twice

**How it showed.** A device lost its connection before the PUBREC, connected to another broker, and sent the message again, there or after its return. Subscribers got it twice.

**Cause.** Only the first broker knew the packet's number, and it [must forget that](a-released-number-swallows-a-message.md) once the device has been away.

**Fix.** A connection that closes leaves the numbers and digests of its unreleased messages in the ID's row, and the next one gets them before its CONNACK. A move waits until the earlier connection has done so. See [One live session](../one-live-session.md).

**Cost.** A disk commit when a connection closes with unreleased messages, or has released inherited ones. A move makes three or more calls to a memory table. One away from a broker that has just died or hung waits for the rest of that one's lease.

**What no fix can do.** Take two runs in which the first broker is cut off and then dies for good. In one it has delivered the message, and in the other it never got it. The second broker sees the same in both, unless each publish waits for Twinlog.
If it delivers the repeat, it doubles the message in the first run. If it drops it, it loses the message in the second. It delivers.

**Test.** `SessionsTest.receiptsFollowTheDeviceUntilItReleasesThem`, `aTakeoverWaitsForWhatTheDisplacedConnectionStillAccepts` and those after it; `MovingDevicesTest` on Artemis; `adapters/test/moves.test.js`.
