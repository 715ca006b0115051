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

With the messages of 0.6.0, the test's seed moved the lead at 900 ms, 6.1 s after the leader's loss began, when six followers were lossy too. A longer fixed wait would only move that tail.
So the leader now also waits until the number of followers that see stalls has not risen for 2.4 s. A follower whose loss comes and goes can delay a rightful hand-over.
