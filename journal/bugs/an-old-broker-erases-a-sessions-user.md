# A broker of 0.6 erases whose a session is

**Open** in part. Found by an independent test of the brokers' upgrade.

**How it shows.** A device has a session on an upgraded broker, and stores another on one of 0.6.0. Until the first broker's next audit, a stranger can take its ID on a third. The device is then refused until that audit. The stranger gets nothing of its session.

**Cause.** That release writes the whole row, without the columns that it does not know.

**What is fixed.** The device used to stay locked out, since an audit went by a stamp only after a restore. It now also does so if the stamp is older than the row's session.

**Why the rest is open.** Such a row looks like that of a session of 0.6, which must go to its next user. The owner would need a second row that the old release leaves alone, and that every admission reads. That has not been tried.

**Test.** In `BrokerTest`, `anAuditGivesBackAnIdWhoseUserABrokerOf06HasErased` passes, and `aVisitToABrokerOf06LeavesTheIdToItsUser` is expected to fail.
