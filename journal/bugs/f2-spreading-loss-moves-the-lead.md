# The lead moved although every machine was becoming lossy

- **Found by** the fault runner's scenario `all-lossy`, [twice](../fault-testing.md#the-run-on-040). The second fix had no test.
- **How it showed.** In the simulator, when nine machines begin to lose 2% one after another, the leader first. The table gives the seeds of 64 in which the lead moved.
- **Cause.** Followers whose loss has just begun have yet to see it. And they reported their stalls as a share of the last 11 s, most of which were from before the loss.
- **Fix.** The second fix stays: a leader waits twice as long if any follower sees stalls. A follower now also reports the share of the last 3.2 s, if that is higher.
- **Test.** `SickMachineTest.theLeadStaysWhenALightLossSpreads`.
- **Cost.** For 3.2 s after stalls of its own, a follower is less likely to be chosen as a successor.

| between machines | 350 ms | 600 ms | 900 ms |
| --- | --- | --- | --- |
| Neither | 0 | 29 | 63 |
| The longer wait alone | 0 | 0 | 10 |
| The recent share alone | Not run | 24 | 56 |
| **Both** | Not run | 0 | 0 |
