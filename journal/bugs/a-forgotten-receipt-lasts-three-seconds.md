# A receipt that a device has forgotten lasts until it has gone on for three seconds

**Found by** the fix of [a receipt that outlived its message](a-receipt-outlives-its-message.md).

**How it shows.** A device forgets an open message of QoS 2 when it is told of no session. On that connection it sends nothing that arrives 3 s or more after the CONNACK. Its next message has the same number, topic and payload, and its first try is lost. The repeat is acknowledged and dropped.

**Why it is open.** A device that has not forgotten, and whose link breaks before its repeat arrives, sends the same bytes. One of the two must be misjudged. The time only chooses which.

**What was tried.** In the adapter for Aedes, we let any packet that is no repeat end the receipt, with no three seconds. The test below then passed, and so did the rest of `moves.test.js`.
But that test's packets are also those of a device that subscribes before it repeats, and whose link then breaks. Its message was thus published twice, and that takes no equal payload and no lost first try. The change was dropped.

**Test.** "is heard if it has forgotten its message and leaves at once" in `moves.test.js`, which is expected to fail.
