# A copy that 0.5.0 made outvoted the right seat

- **Found by** an independent test, on real processes.
- **How it showed.** On 0.5.0, a new disk copied a seat that had a wrong row. After the upgrade, `verify` rebuilt the third seat, and all three served the wrong row.
- **Cause.** A lender labelled its checkpoint only from feature level 5, and a disk with no label was its own witness.
- **Fix.** A disk with no label goes by RocksDB's id of the database (`Store.contentId`). That is in the manifest, so the checkpoints of 0.5.0 passed it on too. A lender writes nothing any more. Only a clean `verify` and `restore` write labels.
- **Cost.** Seats that 0.5.0 restored from one backup are one witness until a clean `verify`.
- **Tests.** `DisputeTest.aCopyFromBeforeTheUpgradeIsNoWitnessOfItsOwn`. `DamageTest.aCopyHasTheContentIdOfItsSourceUntilItIsSetAside` checks what is assumed of RocksDB.
- **What lost.** Taking every unlabelled disk for one witness would make a tie of any wrong row in any upgraded cluster.
- **Below level 5** a vote at first counted seats, as 0.5.0 does. Next it only reported a difference, which [left wrong rows in service](differing-disks-serve-below-level-5.md).
