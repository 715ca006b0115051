# A deleted user's connection got the roles of a later user of that name (partly open)

- **Found by** an independent test with real brokers.
- **How it showed.** The open connection was refused after the delete. Once the name was added again with another key, it published, subscribed and received the new user's messages.
- **Cause.** `Login.learn` took the roles of any row of that name. Artemis also caches what it has allowed by the user's name alone (`SecurityStoreImpl.checkAuthorizationCache`), so even a login with no roles could do what the later user had just done.
- **Fix.** `UserWatch` follows the table, since two look-ups cannot tell a delete and a new row from a new key. A login whose name has gone to another user fails, which Artemis checks before that cache. A first fix relied on look-ups alone, and missed idle connections. With real brokers an idle connection is now refused, and one whose key was changed gets its new roles.
- **Test.** `ClusteredBrokersTest.anIdleConnectionOfADeletedUserGetsNothingOfALaterUsers`, and `LoginsTest`
- **Cost.** Every change of a user goes to every broker. A connection whose change of key the watch missed can only lose roles until it reconnects.
- **Still open.** If the watch misses both the delete and the new row, as in a gap, the connection keeps those of its roles that the later user has too, and shares its cached permissions. A row has no identity but its name, so the broker then sees exactly what it would after a new key, which must leave connections alone. `LoginsTest.aDeleteThatTheWatchMissedLeavesNoRoles` is expected to fail.
