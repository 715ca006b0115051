# After a kill of an Aedes on Redis, new messages overtook the repeated ones

**Fixed.** Found by an independent test of the order of messages. No release did it.

**How it showed.** A broker was killed just after a device had sent 60 messages of QoS 2. The device repeated them at another broker, and sent ten more in the same write. Subscribers got those ten first, in 4 rounds of 14.

**Cause.** A message that was stored and never published frees its number first, which takes one more trip to Redis. Aedes publishes in the order in which it learns that a message is no repeat.

**Fix.** Those answers come in the order of the packets.

**Cost.** Three more promises for each message of QoS 2 from a lasting session.

**Test.** "is heard in order on Redis, though its broker died with only the first message stored" in `moves.test.js`.
