# A disabled user is let in over STOMP for up to a second (open)

- **Found by** an independent test with real brokers.
- **How it showed.** 5 of 5 users got CONNECTED half a second after they were disabled, and none after 1.5 s. Every protocol but MQTT takes that path; only STOMP was tried.
- **Cause.** `Logins.allows` skips the look-up for a second after the login was last accepted.
- **Fix.** None.
- **Test.** `LoginsTest.aUserThatWasJustDisabledGetsNoNewConnection`, which is expected to fail
