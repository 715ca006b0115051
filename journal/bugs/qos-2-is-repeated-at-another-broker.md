# A message of QoS 2 that is repeated at another broker arrives twice

**Open.** Found by a review.

**How it shows.** A device loses its connection before the PUBREC, moves, and sends the message again although it is told that there is no session. Artemis alone does the same.

**Cause.** Only the first broker's session knows the packet's number.

**Why it is open.** The brokers would have to commit each such message's number to Twinlog, and its route to their own journal, in one transaction. With two steps, a crash between them loses the message or doubles it. That was not tried.

**Test.** `StoredSessionsTest.aMessageOfQos2ThatIsRepeatedAtAnotherBrokerArrivesOnce`, which is expected to fail.
