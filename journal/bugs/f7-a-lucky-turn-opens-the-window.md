# One lucky turn opened a client's window too far

- **Found by** other seeds of `StormTest.aCrowdThatWaitedThroughAResetIsAnsweredWithFewUnknownOutcomes`. In 17 of 32, between 648 and 2,875 calls ended with `unknown_outcome`, where under 600 are expected.
- **Cause.** A busy lock manager gives its clients turns. When a client's calls arrived just before its turn, they were answered in 17 ms, and the window grew fourfold at once.
  The next calls then needed four turns, and their time ran out on the node. The window was cut, and the next lucky turn opened it again.
- **Fix.** For calls whose timeout is under a second (2.5 s for transactions), the window at most doubles in a round, and for one timeout after a cut it grows by a quarter (`Window.mostGrowth`).
- **Test.** `WindowGrowthTest`. The crowd's test then failed on 1 seed of 48, with 613.
- **Cost.** After a failover, such a window takes a few more round trips to open. That was not timed.
- **Failed attempts.** Doubling alone left 7 seeds of 32. Hardly growing after a cut left none of 96, but slow disks then answered under nine tenths of their peak. Limiting patient calls too made their window open slowly for nothing.
