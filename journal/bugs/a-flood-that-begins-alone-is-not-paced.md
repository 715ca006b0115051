# A flood that began alone was not paced

- **How it showed.** `FloodTest` failed in three of six seeds. That was the test's fault: the seed chose up to four workers, the node took each for a processor, and a third of three processors is all of the one that is simulated. With four workers on one thread, counts still gave a p99 of 19 to 24 ms in every seed.
- **Cause.** Before another credential's first small call, a session may put all of its large calls in the queue for large runs. Those held a place, so they later ran with no gaps.
- **Fix.** While the limit holds, a call gives up its turn if its session has another in that queue, and is then paced like a new one. The p99 is 6 ms in all six seeds.
- **Cost.** Those calls change their order, which was never promised.
- **Test.** `FloodTest.theyDoSoTooIfTheFloodBeganBeforeThem`.
