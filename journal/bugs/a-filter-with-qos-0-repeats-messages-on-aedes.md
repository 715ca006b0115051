# On Aedes, an overlapping filter with QoS 0 repeats messages

**Partly fixed.** **Found by** an independent test of the brokers' fixes. Release 0.8.0 does it too.

**How it shows.** A connected device has a lasting session, and two filters that match a message, one of them with QoS 0. It gets the message with QoS 0, and again at its next connection.

**Cause.** The message is queued for the other filter. Aedes sends it with QoS 0 if that filter is offered it first, or is the topic itself, so no acknowledgement clears the queue.

**Fix.** In a store of one broker, a message that is sent with QoS 0 is cleared at once.

## What is left

**Open** on Redis, whose subscribers share one stored copy of a message. Aedes writes the lowered QoS into that copy, so the same fix would also clear it, unacknowledged, for an offline device that had asked for QoS 1. That trades a repeat for a loss, by reading, and was not built.
A fix must make Aedes send with the highest QoS of the filters that match.

**Test.** "gets each message once on … that matches filters with QoS …" in `moves.test.js`. Its cases of QoS 0 on Redis are expected to fail.
