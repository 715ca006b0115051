# A user with a certificate could pass its limit on sessions

**Found by** a review.

**How it showed.** It was not seen on a broker. While a departed MQTT client's packets are delivered, Artemis's own limit is raised.

**Cause.** The plugin held only clients that name a user to the true limit.

**Fix.** It also goes by the user that the login gave.

**Cost.** None.

**Test.** `SessionLimitsTest.aClientWithACertificateTakesNoPlaceThatIsKept`.
