# An era that began before the first epoch ended that epoch at once

- **Found by** the simulator, in two seeds of 1,600, once they declared seats lost after a power cut of every machine.
- **How it showed.** The cluster began epoch 1, and replaced it 10 ms later although a majority was up. No client was served in between.
- **Cause.** A disk with no epoch never waited for its era. That spared a restored cluster, whose backup may end in a term of an era.
- **Fix.** Such a disk compares the era with the first epoch that its charter names.
- **Test.** `VouchingTest.anEraThatBeginsBeforeTheFirstEpochResetsNothing`
- **Cost.** Nothing.

Seeds 9300003575 and 9300005923 at 5ecbb2c1 looked alike, but were the checker's mistake. A reset of an earlier term was still in the log when the era began, so it had to commit first.
The promise allows a reset on the operator's word. `Epochs` now passes over an epoch that an era ends before any node has seen a lock manager in it.
