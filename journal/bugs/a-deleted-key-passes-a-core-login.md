# A deleted user's key still logged in on a CORE acceptor

- **How it showed.** On Artemis 2.57, 15 s after a user was deleted, its key passed the login that brokers use among themselves, even if its connection had closed before.
- **Cause.** A login counted as in use until the garbage collector took it, and passed with no read. The plugin checked it only when a session followed, and none follows that login. Artemis 2.57 also took any valid user there for a broker.
- **Fix.** A login ends with its connection, or when it is revoked. `ConnectionLogins` checks a connection as soon as Artemis has accepted it, and closes it if the check fails. The plugin does not start on an Artemis before 2.58, which accepts only the cluster's own user there.
- **Cost.** Brokers must move to 2.58.
- **Test.** `UserRulesTest.aDeletedUsersKeyKeepsNoConnectionThoughArtemisRemembersIt` failed without the fix. Also `LoginsTest.aPasswordIsInUseOnlyUntilItsLastConnectionEnds`.
