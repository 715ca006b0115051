# A machine that is rolled back with its memory loses commits

**Fixed for a node that was stopped. That no running process goes back is [an assumption](../restarted-disks.md#what-no-system-can-fix).**

**Found by** an independent test of consensus.

**How it shows.** n3 is down, and n1 and n2 commit. n1 stops. n2 goes back to a snapshot from before the commit, with its `/dev/shm` or with its running process, and n3 returns. They go on without the commit.

**Cause.** The count of flushes in `/dev/shm` went back with the disk, and vouched for it.

**Fix.** Since 0.6.0 [a restarted process never vouches for its disk](../restarted-disks.md), so n2 and n3 wait for n1.

**Cost.** Two killed processes of three wait whenever the third is away, unless they have `--trust-disks`. Release 0.5.0 had rejected the fix for that reason.

**What was considered.**

| idea | why it fails |
| --- | --- |
| Compare the steady and the wall clock, or the kernel's boot id | A snapshot brings back both the boot id and the steady clock. A jump of the wall clock is also what a suspend or a correction looks like |
| The hypervisor's generation id | It would work where there is one, but Linux gives a process no portable way to read it |
| Flush each commit on every seat | One dead node would stop all commits |

**Test.** `VouchingTest.aMachineThatIsRolledBackWithItsCountOfFlushesWaits`. The simulator cannot copy a running process.
