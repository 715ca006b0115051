# Each new stamp reached every device of its user

**Found by** an independent test of the [stamps](../row-stamps.md).

**How it showed.** A program wrote its own column of `mqtt_users` 200 times in 12 s, for a user that 20,000 devices shared. The agent sent 912,359 `rights` events and took 9.0 s of CPU. That of 0.8.0 sent none, and took 1.3 s.

**Cause.** A row with a new stamp counted as a new row with new rights. Each login was told at once, and so was a broker that caches users.

**Fix.** If the stamp is all that changed, caches are not told, and each login is told at most once in 5 s. Any other change is told at once.
Not to tell logins at all would leave their tickets with an old stamp for ten minutes, and a missed switch would then close their devices. The 5 s that remain are part of [an open bug](an-absent-agent-cannot-judge-a-switch.md).

**Cost.** Each write still has the user's logins judged again, in memory. Two runs of the same test gave 56,363 and 58,411 events, and 5.0 and 5.5 s of CPU.

**Tests.** `LoginsTest.aChangeOfOnlyTheStampIsNotToldAtOnce` and `butItDoesRenewTheTicket`.
