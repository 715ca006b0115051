# Disk commits with large results are refused where they should wait (open)

**Found by** `HungDiskTest`, in the build of e2ac3609. Release 0.4.0 does not have it.

**How it shows.** While flushes hang, one client sends 60 disk commits that each read a MiB. The last should wait its turn, and time out with an error that names the disk log.
It gets `overloaded` at once, and the message blames results that clients have not confirmed. Nothing is applied, and the error is retryable.

**Cause.** [The fix for dead clients](k11-a-dead-client-stops-disk-commits.md) counts a result against its client's share from the commit's last run. That share is smaller than the room for commits on their way, so it fills first.
That fix stays, since without it one dead client stops everybody's disk writes for minutes.

**A possible fix, not tried.** Let a call wait while its client's share is taken by commits that are still on their way.

**Test.** `HungDiskTest.largeResultsOfHungCommitsCountTowardsTheBacklog`, unchanged, which is expected to fail.
