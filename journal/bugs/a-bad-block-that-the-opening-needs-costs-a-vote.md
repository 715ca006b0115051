# A bad block that the opening needs costs a vote that the others need

**Open.** Found by reading the code, while [a needless read](opening-the-tables-reads-their-last-row.md) was traced. 0.7.0 has it too.

- **How it would show.** One of three seats is being refilled. Another has a bad block in its tables, and restarts or reopens them. If the opening reads that block, the disk gives up its vote at once, although its log is sound. The disk log then has no majority, and the cluster waits for `recover` or a restore. The third disk has every commit that it had flushed.
- **Cause.** `DiskReplica.onFault` keeps a needed vote only for a running member. The opening reads the blocks with the engine's state and the store's notes, and may read a neighbouring block of rows in each file.
- **What a fix needs.** A disk that keeps its log and its vote while only its tables are replaced.
- **Not reopening** while another seat is refilled was judged on paper. A node with failed tables holds back its acknowledgements once it is far behind, so under load the new disk could never be made a voter.
- **Test.** `FailingDisksTest.tablesThatCannotBeOpenedCostNoVoteDuringARebuild` is expected to fail.
