# A change of a user that was undone while its agent was down closed nothing

**Found by** a review of [the fix for `users enable`](a-disabling-is-missed-by-an-absent-agent.md).

**How it showed.** A device stayed connected though its user had lost a role, a password, its row or its `enabled` for a while.

**Cause.** A resumption went by the user's present row, which keeps no trace.

**Fix.** A ticket has the version up to which its user was followed. `UserHistory` reads the change log from there, and refuses the resumption if any change ends it, or if the log is too short to tell. The agent renews its tickets in rounds of ten minutes, so that they stay within the log. The kick that `users enable` wrote is gone. [The options](../ending-rights.md#changes-that-nobody-saw).

**Cost.** A wave of resumptions waits for one poll of the log. Devices must connect again if their agent was away for longer than the log lasts.

**Test.** `UndoneChangesTest` and `TicketRenewalTest`.
