# A watch with a prefix missed that its table was dropped

- **Found by** an independent test of watches.
- **How it showed.** A table was dropped and made again, and the nodes restarted. An HTTP watch of a prefix from before the drop was refused as a bad request if the key had changed. If the names were forgotten, it got a gap and followed the new table.
- **Cause.** The prefix was read by the successor's key before anybody looked for a drop.
- **Fix.** The gateway looks first, and answers with a gap and `dropped`. A node refuses such a prefix with `no_such_table`, as it does if there is no successor.
- **Cost.** None.
- **Tests.** `ForgottenPrefixTest.aPrefixOfADroppedTableEndsAsDroppedThoughItsSuccessorHasAnotherKey`, `ChangeLogTest.aPrefixThatDoesNotFitATablesSuccessorIsToldOfTheDrop`
