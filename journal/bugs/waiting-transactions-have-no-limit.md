# Transactions that waited to begin had no limit

- **Found by** a review of the client's queues.
- **How it showed.** One thread called `transactAsync` 500,000 times a second, with a timeout of 30 s. After 10 s, 4.9 million waited, in a heap of 2.9 GB, and none had been refused. The manual promises a refusal past 256 MiB of calls.
- **Cause.** `Backlog` counts calls, and a transaction makes its first only when `OpenTransactions` has let it begin.
- **Fix.** At most 1,048,576 wait, as many as the smallest calls that fit in 256 MiB. Those that have yet to be refused count too. Further ones get `overloaded`.
- **Test.** `CrowdTest.transactionsThatWaitToBeginHaveALimit`.
- **Cost.** A program that starts more at once must retry, or start fewer. Refusals take the event thread's time, as those of single calls do. In one run of the same load on a busier machine, at most 1.65 million were unanswered, counting refusals on their way, and 211,000 committed against 695,000.
