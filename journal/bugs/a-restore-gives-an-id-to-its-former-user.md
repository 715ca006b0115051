# After a restore, a client ID went back to its former user

**How it showed.** After the backup, one user stored a session on an Aedes and ended it by a clean start elsewhere. Another user then stored one. After the restore, the first got the ID, and the second was refused on every broker. If the backup had the first user's session, both had a claim.

**Cause.** The owner of whichever session was listed last went into the row, and a user from the backup never left it. The stamp of a session with no owner, which has the time of its broker's join, could also pass for the device's latest connection.

**Fix.** The owned session that began last decides, in any order of lists. Its user passed the row's check, so the claim before it had ended.

**Cost.** None.

**What no fix can do.** A former user that connects before the later session's broker has listed is admitted, and keeps a claim. The row then looks like that of any rightful device, and refusing those would stop the fleet for one broker that is down.
The former session may have been ended, or given to a user with a pattern, and its stamp does not say which. So it is kept, and its broker refuses the ID to a new user that has no pattern.

**Test.** `SessionRuleTest.andItsUserHasTheIdWhicheverBrokerListsFirst`, `butNotOneThatWasOnlyStampedLast`.
