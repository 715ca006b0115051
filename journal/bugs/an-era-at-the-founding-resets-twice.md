# An era that began before the first epoch ended that epoch at once

- **Found by** the simulator, in two seeds of 1,600, once they declared seats lost after a power cut of every machine.
- **How it showed.** The cluster began epoch 1, and replaced it 10 ms later although a majority was up. No client was served in between.
- **Cause.** A disk with no epoch never waited for its era. That spared a restored cluster, whose backup may end in a term of an era.
- **Fix.** Such a disk compares the era with the first epoch that its charter names.
- **Test.** `VouchingTest.anEraThatBeginsBeforeTheFirstEpochResetsNothing`
- **Cost.** Nothing.
