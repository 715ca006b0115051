# Brokers of one JVM shared their logins across clusters

- **Found by** a review, and then shown with two real brokers in one JVM, each on its own cluster.
- **How it showed.** Both clusters had a user with the same name and key, with roles in only one. Its device on that one's broker could no longer publish once the other had connected.
- **Cause.** JAAS does not say which broker asks, so the logins in use were kept for the whole JVM by the tables' name.
- **Fix.** Each broker has its own, and the login module finds the broker by the connection. Each device now has the roles of its own cluster.
- **Test.** `PluginLifeTest.aConnectionIsLoggedInByItsOwnBrokerWhicheverOthersRun`
- **Cost.** The plugin reads one more private field of Artemis, and keeps a weak entry for each connection. A login with no connection, as to the console, still goes to the oldest broker with those tables.
