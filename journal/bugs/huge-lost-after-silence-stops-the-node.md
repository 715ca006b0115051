# A huge --lost-after-silence-ms stopped the lock manager

- **Found by** an independent test of the commands.
- **How it showed.** With 9999999999999, meant as never, the lock manager exited with 70 when a follower died.
- **Cause.** `Duration.toNanos` overflows past 292 years.
- **Fix.** `LossEvidence` compares durations.
- **Test.** `SettingsTest.aSilenceOfCenturiesBeforeASeatIsLostMeansNever`
- **Cost.** Nothing.
