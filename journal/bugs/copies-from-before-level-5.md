# A copy that 0.5.0 made outvoted the right seat

- **Found by** an independent test, on real processes.
- **How it showed.** On 0.5.0, a new disk copied a seat that had a wrong row. After the upgrade, `verify` rebuilt the third seat, and all three served the wrong row.
- **Cause.** A lender labelled its checkpoint only from feature level 5, and a disk with no label was its own witness.
- **Fix.** A disk with no label goes by RocksDB's id of the database (`Store.contentId`). That is in the manifest, so the checkpoints of 0.5.0 passed it on too. A lender writes nothing any more. Only a clean `verify` and `restore` write labels.
- **Cost.** Seats that 0.5.0 restored from one backup are one witness until a clean `verify`.
- **Tests.** `DisputeTest.aCopyFromBeforeTheUpgradeIsNoWitnessOfItsOwn`. `DamageTest.aCopyHasTheContentIdOfItsSourceUntilItIsSetAside` checks what is assumed of RocksDB.
- **What lost.** Taking every unlabelled disk for one witness would make a tie of any wrong row in any upgraded cluster.
- **Below level 5** no origin is sent, so at first a vote counted seats, as 0.5.0 does. Now a disk that tells no origin may be a copy of any other (`Vote.originOf`). So neither `verify` nor a running checksum takes a disk, and both only report.
  `DisputeTest.belowLevel5ACopyGivesAWrongRowNoMajority` and `DivergenceTest.belowLevel5ADiskWhoseChecksumDiffersIsReportedAndLeftToTheOperator` failed before.
- **What is left.** No dispute can be recorded at that level, so a wrong disk that 0.5.0 would have rebuilt serves until the operator acts. Memory tables are still counted by seat there. A node of 0.5.0 counts as it did, and its verdicts are obeyed.
