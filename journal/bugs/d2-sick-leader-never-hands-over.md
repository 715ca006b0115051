# A leader with a bad disk never handed over

- **Found by** an independent test of storage.
- **How it showed.** With the lock manager's disk full or hung, and a follower 3 MB behind or one link cut, disk writes failed although a majority of the disks worked.
- **Cause.** The leader hands over only once a trial entry commits. It could not read its log for the follower that was behind, or reach the one that was cut off.
- **Fix.** A full disk can now be read. For the rest, `TakeOver` lets a follower call an election once it has heard for about six seconds that the leader is unwell, and hears a majority of working disks. Followers without a sound leader try a write, so that an idle full disk does not pass for a working one.
- **Test.** `FailingDisksTest.aLeaderWithABadDiskIsReplacedWhileAFollowerIsFarBehind` and `aHungLeaderWithACutLinkIsReplacedOnlyIfTheFarDiskWorks`
- **Cost.** One empty flush every 1.6 s on a follower that has no sound leader.
