# `devices show` blamed a user that never changed, and failed without the table of users

**Found by** an independent test of the operator's tools.

**How it showed.** After `seats lost`, a device was closed as `user_changed`. After a drop of `mqtt_users`, every device was told of a wrong password, no log named the table, and `devices show` failed.

**Cause.** A gap had no cause of its own, and a missing table passed for disabled users. The command read that table to find a tenant.

**Fix.** The causes `user_in_doubt` and `no_users`. Without the table, a broker logs its name and refuses new devices as unavailable, so that they try again.

**Cost.** None.

**Test.** `UndoneChangesTest.andSaysSoWithoutBlamingItsUser` and `aMissingTableOfUsersDoesNotPassForAWrongPassword`.
