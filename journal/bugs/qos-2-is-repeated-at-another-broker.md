# A message of QoS 2 that is repeated at another broker arrives twice

**Open.** Found by a review.

**How it shows.** A device loses its connection before the PUBREC, moves, and sends the message again although it is told that there is no session. And if it later returns, the first broker takes its next message with that number for a repeat, acknowledges it and drops it. Artemis alone does both.

**Cause.** Only the first broker's session knows the packet's number.

**Why it is open.** The brokers would have to commit each such message's number to Twinlog, and its route to their own journal, in one transaction. With two steps, a crash between them loses the message or doubles it. A broker that is cut off could then take no message of QoS 2. Asking the first broker at each repeat instead would stop the device for as long as that one is down. Neither was tried.

**Test.** `StoredSessionsTest.aMessageOfQos2ThatIsRepeatedAtAnotherBrokerArrivesOnce` and `aNumberThatWasReleasedAtAnotherBrokerIsFree`, which are expected to fail.
