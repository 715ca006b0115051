# On Aedes, a session with two overlapping filters lost messages

**Fixed.** Found by an independent test of the shipped broker. Aedes alone does it too.

**How it showed.** A connected device with a lasting session had `a/#` and `a/b`. Of 20 messages of QoS 1 that came in one write, it got 10, and was closed. On Redis, an offline device got each twice.

**Cause.** The store queues a copy for each filter. Aedes sends one, and clears the other without a packet identifier. The store in memory then clears the first message that has none, whichever that is. The same happened for a message that `authorizeForward` refused.

**Fix.** A message is queued once for each client, and a second filter clears nothing. Where Aedes does clear a message that it has not sent, the adapter first gives that message an identifier.

**Cost.** A map of each queued message's recipients.

**Test.** "gets each message once on … that matches filters with QoS …" in `moves.test.js`.
