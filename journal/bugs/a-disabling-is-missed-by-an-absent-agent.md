# A user that was disabled and enabled while its agent was down kept its connections

**Found by** an independent test of the agent.

**How it showed.** The device stayed connected when the agent was back.

**Cause.** A resumption goes by the user's present row, which keeps no trace.

**Fix.** `users enable` first records a kick of all that user's earlier connections.

**Cost.** A disk commit, and a row for 30 days. [Other changes that are undone](an-undone-change-of-a-user-is-missed.md) are an open bug.

**Test.** `BrokerTest.soDoesADisablingThatTheBrokerWasAwayFor`.
