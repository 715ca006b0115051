# Two slow clocks of five lowered the epoch

**Found by** an independent test of [the rule for clocks](../clocks-and-epochs.md).

**How it showed.** Three of five folders went back to snapshots, and the other two seats were declared lost. Two of the three clocks were an hour behind. The epoch fell by 3,594,937, though most seats' clocks were right.

**Cause.** A majority of the *answering* clocks was enough, and that can be little more than a quarter of the seats.

**Fix.** The clocks that agree must be a majority of all seats. One of them is then right.

**Test.** `RisingEpochsTest.slowClocksDoNotNumberAnEraByOutvotingTheOthersThatAnswer`.

**Cost.** In a bare majority one wrong clock makes the repair ask for `--epoch-above`, as it already did among three seats.

## Three smaller faults of that flag

| how it showed | fix | test in `RisingEpochsTest` |
| --- | --- | --- |
| While restored disks waited for the clocks, a node with a current disk named neither the reason nor a remedy | Its status names both flags | `aNodeWithACurrentDiskSaysWhatTheOldOnesWaitFor` |
| `seats lost --epoch-above` was refused, yet the next reset jumped above its number. A mistyped one could not be taken back | The bound lasts as long as its order | `anOrderThatFailedLeavesNoBoundBehind` |
| The command ended a wait with the memory tables intact, and reported failure because the epoch that it named went on | That is a success | `anOrderSucceedsIfTheEpochThatItNamesGoesOn` |
