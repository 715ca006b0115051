# CONNECTs slowed down under Artemis's own limit for a user

**Fixed.** Found by an independent test of Artemis.

**How it showed.** With a limit far above the fleet's size, 8,000 CONNECTs took 30 times as long as without the plugin, and each wave longer than the last.

**Cause.** `SessionLimits` copied all the broker's sessions into new maps for each CONNECT, under one lock.

**Fix.** `Places` keeps each limited user's count as sessions open and close. Only a refusal goes through the holders, to drop those that have just closed.

In one run on a shared machine, four waves of 2,000 then took 0.9, 0.4, 0.4 and 0.7 s, and 0.4, 0.3, 0.3 and 0.2 s without the plugin.

**Cost.** Two entries in memory for each session of a user with a limit.

**Test.** `SessionLimitsTest.aPlaceCostsNoLookAtTheOtherSessions`.
