# Nodes that differ in --silence-ms are not ready (open)

- **Found by** an independent test of the commands.
- **How it showed.** Beside seats with 5000, a seat or replica with the default is not ready most of the time, and calls running seats silent.
- **Cause.** Each node sends by its own `Pace`, and judges the others by it too.
- **Fix.** None yet, and none was tried. Nodes would have to report the setting and all go by the longest, which means that `Pace` and Raft's `Tuning` change while they run.
- **Test.** `SettingsTest.aNodeWithAShorterSilenceThanTheOthersStaysReady`, which is expected to fail
- **Cost.** None.
