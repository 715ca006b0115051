# Ending the wait for a broker's list gave its sessions to anybody

**How it showed.** After a restore, new client IDs were refused because of a broker that only sends `admit`, and so never lists. The refusal and the manual said to run `sessions forget`. After that, another user resumed a session that the backup had, and its owner was refused.

**Cause.** The only command that ended the wait also erased the broker's records, which are all that a broker without stamps has. It also took one run for each broker.

**Fix.** `twinlog sessions stop-waiting` ends the wait for all brokers, and erases nothing. The refusal names it.

**Cost.** None.

**Test.** `SessionsTest.anOperatorEndsTheWaitForAllBrokersAndTheirSessionsKeepTheirOwners`, and the last test of `older-sessions.test.js`.
