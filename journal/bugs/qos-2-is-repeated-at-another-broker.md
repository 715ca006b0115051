# A message of QoS 2 that is repeated after a move arrives twice

**Open.** Found by a review.

**How it shows.** A device loses its connection before the PUBREC, connects to another broker, and sends the message again, there or after its return. Artemis alone also doubles it at the other broker.

**Cause.** Only the first broker knows the packet's number, and it [must forget that](a-released-number-swallows-a-message.md) once the device has been away.

**Why it is open.** No fix for every case keeps the promises that no publish waits for Twinlog, and that a broker which is cut off serves its devices.
Take two runs in which the first broker is cut off and then dies for good. In one it has delivered the message, and in the other it never got it. The second broker sees the same in both.
If it delivers the repeat, it doubles the message in the first run. If it drops or holds it, it loses the message in the second.

A healthy first broker could hand its numbers over, if each move waited for it. That was not built.

**Test.** `StoredSessionsTest.aMessageOfQos2ThatIsRepeatedAtAnotherBrokerArrivesOnce`, which is expected to fail.
