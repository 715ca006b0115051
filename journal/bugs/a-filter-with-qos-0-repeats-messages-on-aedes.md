# On Aedes, an overlapping filter with QoS 0 repeats messages

**Partly fixed.** **Found by** an independent test of the brokers' fixes. Release 0.8.0 does it too.

**How it shows.** A connected device has a lasting session, and two filters that match a message, one of them with QoS 0. It gets the message with QoS 0, and again at its next connection.

**Cause.** The message is queued for the other filter. Aedes sends it with QoS 0 if that filter is offered it first, or is the topic itself, so no acknowledgement clears the queue.

**Fix.** A queued message whose QoS an exact filter has lowered to 0 is sent with QoS 1. The first fix cleared it instead, and a review saw that a broken link would then lose it.

## What is left

**Open** on Redis, if a filter with QoS 0 is offered the message first. Aedes then clears the queue without a packet identifier, which Redis ignores. Its subscribers share one stored copy, so the adapter cannot give it a made-up one.
A fix must make Aedes send with the highest QoS of the filters that match.

**Test.** "gets each message once on … that matches filters with QoS …" in `moves.test.js`. Its cases on Redis whose first filter has QoS 0 are expected to fail.
