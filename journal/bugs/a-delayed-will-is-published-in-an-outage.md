# Artemis published a delayed will in an outage, though its device was back

**Found by** a review.

**How it showed.** A device lost its connection to a broker that was cut off from Twinlog, and connected to another within its will's delay. The will was published.

**Cause.** In doubt, the broker published.

**Fix.** It takes the will out of the session, which may expire meanwhile. It sends it once Twinlog has twice, 3 s apart, found the device on no other broker, unless it has heard of a return.

**Cost.** The will of a device that is really gone is late by the outage and 3 to 8 s. It [outlasts a restart](a-restart-loses-held-wills.md).

**Test.** `StoredSessionsTest.aDelayedWillWaitsOutAnOutageThoughItsSessionEnds`.
