# Five simulated tests passed only in some orders of events

**Found** when one more read at a node's start shifted the simulator's random numbers. Two showed bugs of the product, and three were wrong.

| test | failed on | cause | what was done |
| --- | --- | --- | --- |
| `LargeEntriesTest.aCopyEndsThoughTheyComeFasterThanItsLinkCarriesThem` | 15 seeds of about 30 | The leader stopped [waiting for a joiner](large-entries-outrun-a-joiner.md) once it had caught up. The entries that give it a vote then queued behind large ones | `JoinerPacer` waits until the joiner is up |
| `SickMachineTest.theLeadLeavesAMachineWithAFifthOfAProcessor` | 1 of about 30 | Its examination began late | Nothing. It is [open](a-rationed-leader-is-examined-late.md) |
| `PlacesTest.aWatchThatWaitsForItsTurnIsPausedAndNotCutOff` | 20 of 32 | A node that had no change log yet turned the crowd away, and then had room for the watch | The test waits for every change log |
| Two tests of hung disks in `KeyedCallTest` | 13 of 32 | They hung the disks when a watch told the client of a commit, which could be after it was settled | They hang them in the event that publishes it |

A sixth, `CheckedReadsTest.functionsThatHangWithTheirTurnAtARowHoldUpOthersOnlyUntilTheirLocksGo`, failed on 12 seeds of 300. Its first two writes had not conflicted, so its row was not hot. It now writes until they do.

**Cost.** In a stream of large entries, calls wait for a joiner during a few more entries.

**Test.** The same five, with the same limits and seeds. Each takes `-Dseed`.
