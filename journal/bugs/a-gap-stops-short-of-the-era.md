# A watch got a gap that stopped short of the era that caused it

- **Found by** `twinlog faults short`, in one run of several: a watch of two disk tables at 2.25142 had a gap through 2.25307.
- **How it showed.** An era erases the change log, so each disk watch rightly gets a gap that reaches to the new epoch. This watch first got another, of one poll's length, in the middle of the old epoch. No watch could go on from its end.
- **Cause.** The power went while a read of the change log was under way. The client repeated that read, with its old *until*, and the new era answered with a gap up to there. A watch of one table did the same while it filled a gap. Release 0.6.0 does both.
- **Fix.** A gap that ends in an epoch which the log does not have is not passed on. A watch of several tables asks for the present version again. A watch of one waits for its subscription's reset. So both still check that the table is the same before they name a later version.
- **Cost.** None.
- **Test.** `ChangeLogTest.aReadThatAnEraOvertakesGetsNoGapOfItsOwn`. `RecordedWatchesTest` has the fault runner's checker judge simulated watches: 12 of 50 seeds failed without the fix, and none of 400 with it (`-Dseeds=400`).
