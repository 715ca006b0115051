# Two histories shared their terms and revisions

**Found by** independent tests of consensus and of repairs.

**How it showed.** After an old copy and `seats lost`, the lost seat returned. With the same term its log was mixed with the new one, so later commits were lost or healthy nodes crashed at each start.
With a higher term the healthy nodes called themselves forked. With a higher roster revision they took its epoch, and stopped.

**Cause.** The new history counted on from the old disks, and so used numbers that the lost history had used.

**Fix.** A disk that goes on by the operator's word first moves to the first term of a new `Era`: a million times the wall clock in milliseconds.
The era is in the term because Raft already stores and spreads that. A field beside the term could reach a leader later than the term does.

- A leader whose era is above its epoch serves nothing. It first commits a roster whose epoch and revision jump to the era. That entry is new at feature level 4.
- Any majority includes a node with an entry of the era, so the lost history wins no election and spreads no roster.
- What nodes saw of each other's disks in an earlier era no longer counts. Otherwise a returning seat would expose the disks that were allowed to go on.
- A node that rebooted cannot know whether its disk is old, so `seats lost` begins an era then too, unless either log still has a leader without it.

**Tests.** `ErasTest.seatsThatWereDeclaredLostReturnWithAnotherHistory`, of whose 30 seeds 22 failed before, and `seatsThatMissedNothingSimplyRejoin`.

**Cost.** After `seats lost` ends a wait for rebooted disks, the epoch is a number of 13 digits. The status shows the term within its era, and the log shows all of it.

**Beside 0.4.0.** In 0.5.0 no era began while a running seat could not follow level 4, since a node of 0.4.0 skips a roster whose revision jumps. Revoked tokens could then come back.
0.6.0 [runs no cluster below level 4](../feature-level.md#dropping-levels-2-and-3), so going on from old disks always begins an era.
`RevokedTokensTest.foldersThatArePutBackAtTheOldLevelReviveNoToken` was expected to fail, and now passes on folders of level 3.

If the lost history had begun an era of its own, [only the clocks](h3-one-slow-clock-after-a-restore.md) rank the two.
