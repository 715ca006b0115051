# A user that was deleted, disabled or demoted went on receiving and publishing

- **How it showed.** With a real broker, the subscriptions of a deleted user and of a disabled one still got every message 10 s later. A user that lost a role between two connections could subscribe with it on the second.
- **Cause.** Artemis checks a consumer only when it is made. The plugin changed a login's roles when that was next used, and closed nothing. Artemis also keeps each subject, and what each name was allowed, for 10 s.
- **Fix.** [One rule](../broker-users.md): a connection lives only while its user's row accepts its password and has its roles. `Logins` keeps it, and `SecurityCaches` clears what Artemis remembers of a user that has changed or has just come into use.
- **Cost.** A password that is taken out of a row now drops its devices, so a rotation lists both for a time. A broker reads 256 of its users a second, even when idle.
- **Test.** `UserRulesTest.idleConnectionsOfEveryProtocolEndWithWhatTheirUserHad` and `aRoleThatWasLostBetweenTwoConnectionsIsNotRemembered` failed without the fix. `LoginsTest` has the races and the outages. The build has no client of STOMP, AMQP or OpenWire.
- **What is left.** A broker that is cut off [cannot know](../broker-users.md#what-a-cut-off-broker-cannot-do).
