# A deleted user's connection got the roles of a later user of that name

- **Found by** an independent test with real brokers.
- **How it showed.** The open connection was refused after the delete. Once the name was added again with another key, it published, subscribed and received the new user's messages.
- **Cause.** `Login.learn` took the roles of any row of that name. Artemis also caches what it has allowed by the user's name alone (`SecurityStoreImpl.checkAuthorizationCache`), so even a login with no roles could do what the later user had just done.
- **Fix.** `UserWatch` follows the table, since two look-ups cannot tell a delete and a new row from a new key. A login whose name has gone to another user fails, which Artemis checks before that cache. A first fix relied on look-ups alone, and missed idle connections. With real brokers an idle connection is now refused, and one whose key was changed gets its new roles.
- **If the watch misses it.** A row has no identity but its name, so after a gap or a reset a later user looks exactly like a new key. The connection used to keep the roles that both users had. Now, once the watch has passed a look-up without explaining its key, the login's connections are closed. Failing the login instead would throw acknowledged messages away. With a real broker that was paused over two resets, the deleted user's MQTT and STOMP connections were closed, and those of a user whose new key it had seen stayed. A later test found the same hole after a drop of the table, and passes too.
- **If the watch never catches up.** A review found that nothing limited that wait, in which the login has the roles that both users share. Now a look-up that is asked 5 s after the first, and still finds the key unexplained, closes the connections. Taking the roles away at once would refuse a rightful device's messages whenever a look-up is a little ahead of the watch. Only the unit test shows this, since no real fault stopped the watch alone.
- **Since 0.6.0** [one rule](../broker-users.md) replaces these three mechanisms.
- **Test.** `ClusteredBrokersTest.anIdleConnectionOfADeletedUserGetsNothingOfALaterUsers`, and `LoginsTest`
- **Cost.** Every change of a user goes to every broker. A rightful connection whose change of key the watch missed, or tells 5 s late, is closed too, and needs the new key.
