# A keyed lease grant that never ran stayed unknown for five minutes

**Found by** an independent test of recorded histories.

**How it showed.** The disks stalled while the key was being taken. The request timed out, and all its repeats got `unknown_outcome`.

**Cause.** The commit that took the key arrived after its caller had given up, and nobody was left to do the work or to free the key.

**Fix.** `KeyedWork` awaits the outcome of what it has sent for as long as a key lasts, whatever the caller's deadline. It frees the key if it gets it too late, and notes an answer that comes late.

**Test.** `KeyedCallTest.otherWorkThatNeverBeganForAStallOfTheDisksRunsWhenItIsAskedAgain`.

**Cost.** One more read for each such request. At first it waited only a minute, and a stall of 70 s still left the key taken.
