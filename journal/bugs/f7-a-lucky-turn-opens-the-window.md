# One lucky turn opened a client's window too far

- **Found by** other seeds of `StormTest.aCrowdThatWaitedThroughAResetIsAnsweredWithFewUnknownOutcomes`. In 17 of 32, between 648 and 2,875 calls ended with `unknown_outcome`, where under 600 are expected.
- **Cause.** A busy lock manager gives its clients turns. When a client's calls arrived just before its turn, they were answered in 17 ms, and the window grew fourfold at once.
  The next calls then needed four turns, and their time ran out on the node. The window was cut, and the next lucky turn opened it again.
- **Fix.** The window at most doubles in a round. For one timeout after a cut, and at most a few seconds, it only creeps (`Window.resize`).
- **Test.** `WindowGrowthTest`. The crowd's test then passed on 96 seeds of 96, with at most 514. With only the first rule 7 of 32 failed, and with only the second 3.
- **Cost.** After a failover, a window takes a few more round trips to open. That was not timed.
