# One wrong wall clock cut every change log

- **Found by** an independent test of the clients and watches.
- **How it showed.** A seat whose clock was two days behind became the lock manager. A minute later, changes that were a minute old were gone.
- **Cause.** A segment's age was the distance between its date and the lock manager's wall clock.
- **Fix.** From feature level 6, segments are dated by a time that runs on the lock manager's steady clock. It is stored once a minute, and the next lock manager goes on from there. The clock of expiry could not serve, since it runs only while some table has rows that expire.
- **Cost.** Changes stay longer by the time that the cluster was down, and by up to a minute for each failover. A log that is not empty takes one small entry a minute.
- **Test.** `ChangeLogTest.noWallClockCutsTheLog`
