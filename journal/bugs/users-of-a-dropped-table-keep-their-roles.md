# The users of a dropped table kept their roles

- **Found by** an independent test with real brokers.
- **How it showed.** After `mqtt_users` was dropped, an open connection published 25 of 25 times over 25 s.
- **Cause.** The look-up failed with `no_such_table`, which passed for an outage, in which connections keep their roles.
- **Fix.** A missing table has no users.
- **Test.** `ClusteredBrokersTest.aTableThatIsGoneHasNoUsersAndIsNoOutage`
- **Cost.** A CONNECT then gets the code of a bad user, where it got that of an outage.
