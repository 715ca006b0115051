# A console login was checked by the JVM's oldest broker

**Found by** a review.

**How it showed.** Two brokers in one JVM used tables of the same name in different clusters. A login with no connection went by the older one's users.

**Cause.** JAAS tells the login module nothing of the broker.

**Fix.** Each of those clusters must accept such a login, and it gets the roles that all of them give.

**Cost.** An operator needs a row in each, unless the tables' names differ.

**Test.** `ProtocolRulesTest.aLoginWithNoConnectionMustPassEachClusterOfItsJvm`.
