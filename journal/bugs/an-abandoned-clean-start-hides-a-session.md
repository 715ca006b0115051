# A clean start that was given up hid a session from the next

A device with a stored session sent a clean start to that broker, and closed before the CONNACK. It made its clean start on another broker, and later returned.
With two Artemis processes it resumed the old session in 19 of 50 tries, and in none of 50 without the first attempt.

**Cause.** The first attempt took the broker out of `mqtt_sessions` before the broker had discarded the session. The second then found nothing to end.

**Fix.** A clean start leaves its own broker listed. The row stays, and the next clean start elsewhere makes one disk write that may be needless.

**Test.** `BrokerTest.aCleanStartThatWasGivenUpDoesNotHideASessionFromTheNext`.
