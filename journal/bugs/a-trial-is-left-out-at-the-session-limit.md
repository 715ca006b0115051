# At its user's limit on sessions, a client that another plugin refused displaced the owner

**Found by** a review.

**Cause.** The [trial session](b4-another-plugin-refuses-after-the-takeover.md) was left out if the ID's owner held the user's last one, since Artemis would have refused it.

**Fix.** Artemis's own limit is raised for the trial, and the plugin holds other clients to the true one.

**Cost.** Artemis shows the higher limit for a second.

**Test.** `ProtocolRulesTest.aClientThatAnotherPluginRefusesLeavesItsUsersLastSessionToTheOwner`.
