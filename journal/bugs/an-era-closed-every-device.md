# An era closed every device

**Fixed.** **Found by** the line `agents` of `twinlog faults all --tls`: 6,358 devices were closed without cause.

**How it showed.** After `seats lost` or `--disk-restored`, brokers closed their devices as `user_in_doubt`. Five small nodes showed it too, with 1,152 in six eras. With the fix the same scenarios closed none. The first guess was that only a frozen or restarted agent did so. One that ran throughout did as well.

**Cause.** An era erased the change log, since a watcher may hold a version of the history that was given up. A broker asks that log what its users lost during a gap, and closes all that it cannot vouch for. A paired site kept its log, but gave no watch a commit from before the era.

**Fix.** From feature level 8 an era keeps the old segments, and the log begins again behind them. Watches, backups and the audit trail see only the new part, as before. A *replay* also reads the old part, and `UserHistory` uses one.

| what happened to a user | how a broker learns of it |
| --- | --- |
| A loss in a commit that the disks kept, or after the era, even if it was undone | From the replay |
| A gain in a commit that they lost | From the present row, which every gap and resumption reads |
| A loss in a commit that they lost | Only if it heard of it in time. Otherwise the device stays, with rights that would let it in again at once |

A replay also passes a divergence, and takes a moved commit that may have come before its version. Both had closed every device too.

**Not chosen.** Letting every reader go on, as at a paired site, would have changed the continuous backups of all clusters. [That has hidden lost commits once](a-paired-backup-hides-an-era.md).

**Where the log still cannot tell.** The disks have lost the whole epoch of the broker's version, the table of users was altered between that version and the era, or `recover` or a restore has begun a new cluster. In the first two cases the [stamps](../row-stamps.md) decide, which leaves [an open bug](an-era-that-loses-an-epoch-closes-changed-users.md). RabbitMQ's agent must know what was undone, so it still closes everybody.

**Cost.** One kind of disk entry, one request, and a number in the log's outline. The old commits take their room until their retention ends.

**Tests.** `EraTest`, `MirrorRepairTest.aReplayNeedsNoGap`, and `ChangeLogTest.aReplayGetsWhatTheDisksKeptThroughTwoEras` with the five after it.
