# After a restore, a client ID went back to its former user

**How it showed.** After the backup, one user stored a session on an Aedes and ended it by a clean start elsewhere. Another user then stored one. After the restore, the first got the ID, and the second was refused on every broker. If the backup had the first user's session, both had a claim.

**Cause.** The owner of whichever session was listed last went into the row, and a user from the backup never left it. The stamp of a session with no owner, which has the time of its broker's join, could also pass for the device's latest connection.

**Fix.** The owned session that began last decides, in any order of lists. Its user passed the row's check, so the claim before it had ended.

That left a former user that connects before the later session's broker has listed. It was admitted, and kept a claim. We had argued that no fix exists, but [a wait is one](../no-fix-arguments-artemis.md).
Until a device has connected since the restore, its admission asks each broker that had listed its sessions and has yet to do so again. Artemis now answers such questions too.

**Cost.** While such a broker is down, devices with no pattern for their ID are refused, until it is back or `twinlog sessions stop-waiting` accepts the risk. Before, only IDs with no known owner were. A broker that has never listed is not asked, since no answer could come.

**Tests.** `SessionRuleTest.andItsUserHasTheIdWhicheverBrokerListsFirst` and `butNotOneThatWasOnlyStampedLast`; `SessionsTest.norDoesAFormerOwnerGetItsIdBackFromALaterOne`.
