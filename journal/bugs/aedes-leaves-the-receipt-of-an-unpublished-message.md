# A stopped Aedes left receipts of messages that it had not published

**Found by** an independent test of the planned stop.

**How it showed.** Twenty devices published with QoS 2 to 200 stored subscribers on Redis, and the broker was stopped 30 ms later. Another broker acknowledged all the repeats, and most subscribers got none. Release 0.8.0 lost them too if both brokers shared the Redis. With two stores, the loss came with [the receipts of a planned stop](a-slow-or-stopped-broker-doubles-qos-2.md).

**Cause.** A receipt was handed back once the store had the message's number. Aedes fills the subscribers' queues and calls its emitter only after that. On stores other than Redis, a failure there did not take the receipt back either.

**Fix.** A connection's receipts wait until each of its messages is in the queues and has been given to the emitter, or has failed and lost its receipt. They wait up to 2 s more for the emitter's answer. That wait is bounded since the emitter waits for every connected subscriber, and one that does not read would keep the publisher's ID taken.

**Cost.** A device that moves with a message half published waits for it.

**Tests.** "is heard once, though its broker was stopped with the message half published" and "is heard elsewhere, though its store failed halfway through the message" in `moves.test.js`. "moves though a subscriber never takes its message" guards the bound.
