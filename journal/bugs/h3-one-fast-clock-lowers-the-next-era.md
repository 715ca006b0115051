# One fast clock made the next era lower

**Found by** an independent test of consensus.

**How it showed.** `seats lost` ran on two nodes, one with its clock a day ahead. The clock was put right, and earlier snapshots were restored. The epoch fell, and a running client got `unavailable`.

**Cause.** Of two clocks, `Peers.wallMillis` took the faster, and the restored folders knew nothing of that era.

**Fix.** An era waits unless most clocks agree within 5 s, or the operator gives `--epoch-above`. It then begins above that epoch, and takes the earliest clock. [Clocks and epochs](../clocks-and-epochs.md) has the options.

**Tests.** In `ErasTest`: `theEpochRisesPastTheEraOfAFastClockThoughEveryMachineRebooted` and `restoredFoldersWhoseClocksDisagreeWaitForOneNodeToBeGivenAnEpoch`. In `DisksTest`: `aRestoreWaitsForAnEpochIfNoMajorityOfTheClocksAgrees`.

**Cost.** The wait, which only follows an operator's own command or flag.

**What was not enough.** Since 0.5.0 a machine keeps its highest epoch in `/dev/shm`, and an era begins above all that it hears (`oneMachineThatStayedUpRemembersTheEraOfFastClocks`). A reboot loses that.
