# A user that was disabled and enabled while its agent was down kept its connections

**Found by** an independent test of the agent.

**How it showed.** The device stayed connected when the agent was back.

**Cause.** A resumption went by the user's present row, which keeps no trace.

**Fix.** At first, `users enable` recorded a kick of all that user's earlier connections. That missed every other way to undo a change, and gave way to [a version in the ticket](an-undone-change-of-a-user-is-missed.md).

**Test.** `UndoneChangesTest`.
