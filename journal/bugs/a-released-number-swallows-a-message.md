# Artemis dropped a message of QoS 2 whose number had been released elsewhere

**Found by** a review.

**How it showed.** A device got its PUBREC from one broker, and sent its PUBREL to another. When it returned, the first acknowledged its next message with that number, and dropped it.

**Cause.** The stored session still had the number.

**Fix.** The ID's row in `mqtt_sessions` names the broker that the device last moved to. A broker that finds another's name there forgets the numbers before it lets the device in.
A watch would miss the visits made while the broker was down. Comparing the messages would fail for a device that sends the same one each time.

**Cost.** A column, and a disk commit when a device changes brokers while an Artemis has its session. A broker of 0.6.0 records no move.
A device that visits another broker and only then repeats its message at the first [is heard twice](qos-2-is-repeated-at-another-broker.md), which is open.

**Test.** `StoredSessionsTest.aNumberThatWasReleasedAtAnotherBrokerIsFree`.
