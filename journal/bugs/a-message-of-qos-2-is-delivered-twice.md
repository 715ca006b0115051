# A message of QoS 2 was delivered twice

- **Found by** an independent test with a real broker.
- **How it showed.** A device whose session is kept, and whose old connection was still open, sent a CONNECT and a message of QoS 2, and lost that connection. It repeated the message on the next, as MQTT demands. A subscriber got it twice.
- **Cause.** The packets of a client that has left are delivered under a made-up ID if its own is in use, and Artemis knows a repeat only within a session.
- **Fix.** If the client left before Artemis got its CONNECT, and its session lasts, `Resends` leaves out its messages of QoS 2 and its PUBRELs. None was acknowledged, so the device sends them again. A clean session that ends with its connection repeats nothing, and its messages are still delivered. A link that died with no close looks live, so a waiting client with a lasting session also counts as gone once its broker has admitted a later connection with its ID.
- **Fixes that were thought through and not built.** Sharing the real session's packet numbers fails if the next connection has already ended the exchange: Artemis has forgotten the number, so it delivers the copy, and then takes the next message with that number for a repeat. Leaving messages out only under a made-up ID fails likewise, when the next connection has come and gone and the ID is free.
- **Cost.** Such a message arrives only with the device's next connection. A device that asks for a lasting session and does not repeat its messages loses them.
- **What stays as in Artemis alone.** Brokers share no sessions, so a device that was admitted at one and repeats a message at another is heard twice.
- **Tests.** `DepartedClientsTest.aMessageOfQos2IsDeliveredOnceThoughItsIdIsInUse`, `aCopyThatIsReadAfterItsExchangeHasEndedIsNotDelivered` and `aCopyOnALinkThatDiedWithNoCloseIsNotDelivered`
