# `verify --trust` did not end the wait

An independent test found two ways, on real processes.

## The wrong seat was the lock manager

- **How it showed.** One seat of three was down, and the other two tied. After the follower was trusted, the table still took no write.
- **Cause.** The lock manager withheld the table, and gave up its lead only by being rebuilt. Its vote could not be spared.
- **Fix.** It hands the lead to a seat that is right in every decided table (`Doubts.betterSeats`). It first sends the verdicts of a comparison that it has judged, so that the disks need not be read again.
- **Cost.** One hand-over. If no seat is right in every table, the lead stays.
- **Test.** `DisputeTest.aWrongLockManagerThatCannotBeSparedHandsOverToTheTrustedSeat`.

## The wrong bit was in a key's table id

- **How it showed.** After `--trust`, "table 65545" went on waiting. No seat was rebuilt, and no node gave a backup.
- **Cause.** The operator's word decides only standing disputes, and one about an id outside the schema was taken for that of a dropped table.
- **Fix.** Such a dispute stands for as long as the seats differ there. It costs nothing.
- **Test.** `DisputeTest.theOperatorsWordAlsoDecidesARowThatStrayedIntoNoTable`.
