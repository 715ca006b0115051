# One slow clock made versions fall after a restore

**Found by** an independent test of repairs.

**How it showed.** A backup was restored twice. The second time the first seat's clock was an hour behind, and the new cluster's epoch was below the last one's.

**Cause.** The first epoch came from the founder's clock alone.

**Fix.** Nodes without a lock manager report their clocks, and a restore or an era takes the middle one. The highest would not do: one fast clock at the first restore would make the second go down.

**Test.** `ErasTest.theEpochRisesWhoeverLeadsAndWhicheverClockIsWrong`, with a clock that is fast and then slow, and `DisksTest.aRestoreGoesByMostClocks`.

A machine that has not rebooted also [remembers the last epoch](h3-one-fast-clock-lowers-the-next-era.md), which `theEpochRisesThoughEveryClockWentBackBetweenTwoRestores` shows.

If most clocks go back between two restores from the same files, and every machine is new or has rebooted, [only the operator can tell the two apart](../clocks-and-epochs.md#what-no-rule-can-do).
`--epoch-above` does so: `ErasTest.theEpochRisesThoughEveryClockWentBackAndEveryMachineRebooted` and `DisksTest.aRestoreBeginsAboveTheEpochThatAnyFolderWasGiven`.
