# QoS 2 arrived twice if a restarted Artemis did not load its session

**Fixed.** Found by an independent test of the fix for [numbers that outlast their session](a-number-outlasts-its-session-on-artemis.md).

**How it showed.** A device with no subscription missed a PUBREC, its broker was stopped in order and started, and the repeat was published. With `mqtt-subscription-persistence-enabled` off, that hit every device. 0.8.0 did so only if the repeat went to another broker.

**Cause.** Artemis loads no such session, so the first audit deleted its row, with the receipts. Artemis's own cache still had the number, but that fix deletes it at the next CONNECT.

**Fix.** Unreleased messages in the journal keep the ID's row and stamp, as a session does, and end as its numbers do: at a move or a clean start. If the row says that the device has been nowhere else, its next connection inherits their digests before the cache is deleted, which covers a crash too. A new message with an old number has another digest, or no DUP flag, and is published.

**Cost.** The plugin must [keep such a session's expiry](an-unloaded-session-never-expires.md).

**Test.** `StopsAndReturnsTest.butItsRepeatIsStillKnown`, `thoughNotOnceItsDeviceHasReleasedItElsewhere` and `andItEndsWhenItsDeviceConnectsElsewhere`.
