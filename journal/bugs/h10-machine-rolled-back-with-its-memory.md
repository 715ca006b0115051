# A machine that is rolled back with its memory loses commits

**Open. No fix is possible while a bare majority goes on.**

**Found by** an independent test of consensus. The manual lists it as a limit.

**How it shows.** n3 is down, and n1 and n2 commit. n1 stops. n2 goes back to a snapshot from before the commit, with its `/dev/shm` or with its running process, and n3 returns. They go on without the commit.

**Why no fix is possible.** Take a second run, in which the commit was never asked for, and n2 was only killed or paused at the moment of the snapshot.
In both runs n2 and n3 have the same disks, the same memory and the same messages. They differ at most in the time that has passed, and a pause may take any time.
So they act alike in both. In the second run a majority is up with intact disks, and must commit. So it commits in the first.

**What was considered.**

| idea | why it fails |
| --- | --- |
| Doubt every restart, as after a reboot | Covers the `/dev/shm` case only. But two killed processes of three would then wait for an operator whenever the third is away, and the guarantees promise that they do not |
| Compare the steady and the wall clock, or the kernel's boot id | A snapshot brings back both the boot id and the steady clock. A jump of the wall clock is also what a suspend or a correction looks like |
| The hypervisor's generation id | It would work where there is one, but Linux gives a process no portable way to read it |
| Flush each commit on every seat | One dead node would stop all commits |

**What holds.** When n1 returns, it [finds that it has forked](h10-two-histories-meet.md) and keeps its files, if it knew of the commit. `--disk-restored`, or a reboot before the node starts, prevents the loss.

**Test.** `VouchingTest.aMachineThatIsRolledBackWithItsCountOfFlushesWaits`, which is expected to fail. The simulator cannot copy a running process.
