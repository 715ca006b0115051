# A flush had one second, however slow the host was said to be

- **Found by** `CrowdTest`, which saw a hand-over for a stalled disk in 3 runs of 18, although it runs with `--silence-ms 5000`.
- **Cause.** The manual says to raise `--silence-ms` on an overloaded host, and every other interval of the cluster follows it. The limit on a flush stayed at one second.
  The slow flushes of those runs were [not timed](../sick-machines.md#large-writes-passed-for-a-stalled-disk), and the failure was not seen again here.
- **Fix.** The limit is two and a half times the silence, and at least a second (`Timing.forSilence`). Nothing changes at the default.
- **Test.** `SettingsBuilderTest`, and `SettingsTest.aLongerSilenceBearsASlowerFlushButNotAHungDisk`.
- **Cost.** With a raised silence, the lead stays longer on a hung disk: 12.5 s at 5,000 ms.
