# A repeat without DUP is doubled once its device has gone on

**Found by** the fix of [slow repeats without DUP](slow-repeats-without-dup-are-doubled.md).

**How it shows.** A client that sets no DUP, against MQTT's rule, comes back with an open message of QoS 2. Before it repeats that, it sends some other packet 3 s or more after its CONNACK and its last repeat. That may be a slow row of messages of QoS 1, which it repeats without DUP too. If Aedes has told it of no session, or if it connects once more, the message is published again.

**Why it is open.** A device that keeps to MQTT, forgets its message and later sends an equal one, sends the same bytes. Release 0.8.0 chose the other way on one Aedes: it doubled nothing here, and [dropped that new message](a-receipt-outlives-its-message.md). The loss is worse, and it hits a client that is right.

**Test.** "has a message delivered once that it repeats without DUP after going on" in `moves.test.js`, which is expected to fail.
