# A disabled user was let in over STOMP for up to a second

- **Found by** an independent test with real brokers.
- **How it showed.** 5 of 5 users got CONNECTED half a second after they were disabled, and none after 1.5 s. Every protocol but MQTT takes that path; only STOMP was tried.
- **Cause.** `Logins.allows` skipped the look-up for a second after the login was last accepted.
- **Fix.** Each new connection has a look-up of its own. With real brokers 5 of 5 were let in before, and none after.
- **Test.** `LoginsTest.aUserThatWasJustDisabledGetsNoNewConnection`
- **Cost.** Every new connection of another protocol than MQTT holds a thread of the broker for one read, and a user's first for two.
