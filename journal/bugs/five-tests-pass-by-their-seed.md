# Five simulated tests pass only in some orders of events

**Open.** Found when one more read at a node's start shifted the simulator's random numbers. Moving that read made them pass again, and mended nothing.

**How it shows.** Two of them may show bugs of the product:

- `SickMachineTest.theLeadLeavesAMachineWithAFifthOfAProcessor`: the lead stayed on a starved machine for 5 s, in 1 seed of 30.
- `LargeEntriesTest.aCopyEndsThoughTheyComeFasterThanItsLinkCarriesThem`: a restarted seat was still copying after 100 large commits.

In `PlacesTest.aWatchThatWaitsForItsTurnIsPausedAndNotCutOff` the watch was not paused when the test looked. In two tests of hung disks in `KeyedCallTest` the call succeeded.

**Cause.** Not traced.

**Test.** None is expected to fail, since each passes with its own seed.
