# Interactive transactions on one row commit once in a round

**Open.**

- **Found by** [the work on busy rows](../busy-rows-and-latches.md).
- **How it shows.** A thousand transactions that each read one row and write it back take 3.8 s in the simulator, where nodes are 2 ms apart.
- **Cause.** Each read is answered only once the write before it has committed, and the next write comes only after a trip to the client.
- **Test.** `HotRowTest.aThousandTransactionsOnOneRowNeedFewerThanAThousandRounds`, which is expected to fail.
