# Aedes delivered one client's messages out of their order

**Fixed.** Found by a review of [the fix for overtaken messages](aedes-drops-an-overtaken-message.md).

**How it showed.** On Redis, a client sent 100 messages at once to one topic, of which every second was retained. A subscriber got them in another order, against MQTT's rule. So it did for two topics, if only one had a stored subscriber.

**Cause.** Aedes works on all the packets of one read at once, and each goes to the subscribers when the store has done with it.

**Fix.** A message waits before the emitter for its client's earlier ones (`message-order.js`). An independent test then found the same for stored subscribers, so it also waits for an earlier retained one before it is queued. The store's writes still overlap. To publish them one by one would have cost a round trip to Redis for each.

**Cost.** Two small entries for each message that is retained or has a QoS above 0. Its speed was not measured.

**Tests.** "delivers a client's messages in their order", "queues a client's messages" and "holds no message back" in `messages.test.js`.
