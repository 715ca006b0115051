# After a planned restart during an outage, a majority waits for every seat

**By design. The wait cannot end without losing commits elsewhere, so it is [the rule for every restart](../restarted-disks.md), unless the nodes have `--trust-disks`.**

**Found by** an independent test of planned stops, on real processes at b256ce1f. Release 0.4.0 commits.

**How it shows.** n2 and n3 are killed. n1 is restarted by SIGTERM, and n2 returns. Nothing commits until n3 returns too, or is declared lost.

**Cause.** No majority has stayed up to vouch for the two disks.

**Why it stays.** Take a second run, in which both folders are copied after n1 has stopped, and commit on new machines. n1 and n2 are then started on the old ones.
Nothing ran on those machines in between, so the two have the same disks, counts and messages in both runs. If they commit in the first, they lose a commit in the second.

| idea | why it fails |
| --- | --- |
| Park only if the stop ends a working majority | n1 does not park, and the second run loses its commit |
| Let n2 confirm n1, as [after a second signal](a-second-signal-leaves-folders-trusted.md) | n2 has restarted, so its own folder may be one that was left |
| A parked count vouches for a short time, and the folder waits that long on a new machine | Not built. It helps only a quick restart, needs a flush at a stop whose disk may hang, and makes commits depend on a clock |

**Tests.** In `OldMachinesTest`, `aPlannedRestartDuringAnOutageLeavesAMajorityEnough` plays the first run with `--trust-disks`. `foldersThatWereLeftWaitIfTheLastOfTheirNodesHadAPlannedStop` plays the second without.
