# For 10 s a deleted key still got a CORE connection

**Found by** a review.

**How it showed.** The connection had no session, and was closed after a second.

**Cause.** Artemis answered from its cache, and only sessions waited for the plugin's own check.

**Fix.** The plugin's security store waits for that check before it accepts a login.

**Cost.** The wait of up to a second moves from the first session to the connection.

**Test.** `UserRulesTest.aDeletedUsersKeyKeepsNoConnectionThoughArtemisRemembersIt`.
