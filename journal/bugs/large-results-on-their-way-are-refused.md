# Disk commits with large results were refused where they should wait

**Found by** `HungDiskTest`, in the build of e2ac3609. Release 0.4.0 does not have it.

**How it showed.** While flushes hung, one client sent 60 disk commits that each read a MiB. The last should wait its turn, and time out with an error that names the disk log.
It got `overloaded` at once, and the message blamed results that clients had not confirmed.

**Cause.** [The fix for dead clients](k11-a-dead-client-stops-disk-commits.md) counts a result against its client's share from the commit's last run. That share is smaller than the room for commits on their way, so it filled first.

**Fix.** `OutcomeRoom` tells the results that will soon go from those whose client has confirmed nothing for a second. Only the latter lead to a refusal. For the rest a call waits,
with no place in the disk log's line and, unless it is interactive, no locks, so it holds up nobody else.

**Test.** `HungDiskTest`: `largeResultsOfHungCommitsCountTowardsTheBacklog`, unchanged, and `commitsThatWaitedForRoomForTheirResultsGoOnWithTheDisk`. `DeadClientsTest` still passes.
On three processes, 600 such commits, 60 at a time and with no retries, all succeeded.

**Cost.** Such calls are looked at every 20 ms. Just after a client's death or a failover, one that cannot fit waits for up to a second before it is refused.
A busy client now keeps its share full, and so dies holding all of it. After four such deaths within two minutes, modest writes went on, but a result of 1 MB was refused.
