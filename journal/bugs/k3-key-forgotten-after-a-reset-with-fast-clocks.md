# A keyed disk write ran twice after a reset with fast clocks

**Found by** an independent test of recorded histories.

**How it showed.** All nodes came back with clocks six minutes ahead, and a keyed `add` that was sent again seconds later ran a second time.

**Cause.** A request's record is a row with a time to live, and after a reset that time went by the wall clocks.

**Fix.** The note of the cluster's time also says when this epoch's time began. The records on disk are not swept until five minutes of steady time have passed since then (`Expirer.isSpared`).

**Test.** `KeyedCallTest.aDiskRecordLastsFiveSteadyMinutesAfterAResetWhateverTheClocksSay`.

**Cost.** Records on disk may be kept five minutes longer for each reset.
