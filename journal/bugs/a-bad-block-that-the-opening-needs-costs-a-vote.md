# A bad block that the opening needed cost a vote that the others needed

- **Found by** reading the code, while [a needless read](opening-the-tables-reads-their-last-row.md) was traced. 0.7.0 has it too.
- **How it showed.** One of three seats was being refilled. Another had a bad block in its tables, and restarted or reopened them. If the opening read that block, the disk gave up its vote at once, although its log was sound. The disk log then had no majority, and the cluster waited for `recover` or a restore.
- **Cause.** `DiskReplica.onFault` kept a needed vote only for a running member. Tables that were gone, beside a log that had been cut, cost the vote too.
- **Fix.** Such a disk first listens to the other seats (`LostTables`). If they are a majority without it, it is rebuilt as before. Otherwise it sets only its tables aside, fetches another seat's, and starts again with its own id, ballot and log.
  That is safe because a voter's promises are all in its log, and tables hold only what is committed. The copy must reach the start of the log, and be of the same era. A disk with any mark against it is still given up, and so is one that loses the copy too.
- **Considered.** A member that votes while it has no tables would keep the lock manager meanwhile. But the tables hold the voters and the base of the log, and a member without those could report a wrong commit index.
  Not reopening during a refill was judged on paper: a node with failed tables holds back its acknowledgements once it is far behind, so under load the new disk could never be made a voter.
- **Cost.** Nothing commits until the copy has come, and it begins after 3.2 s of listening. A damaged node that hears no other seat now waits with its files in place.
- **Left open.** [The only source must not restart meanwhile](a-restart-beside-lost-tables-leaves-no-majority.md).
- **Test.** `FailingDisksTest.tablesThatCannotBeOpenedCostNoVoteDuringARebuild`, `theLeadersTablesAreReplacedWhileItKeepsItsLog` and `suchADiskWaitsWhileTheOnlySourceIsCutOff`.
  Three real nodes with 9,000 rows, one wiped and one with every table file damaged, were ready again after 12 and 13 s, and `verify` found them the same.
