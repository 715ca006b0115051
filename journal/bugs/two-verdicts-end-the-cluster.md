# `verify` took the disks of a majority

- **Found by** an independent test of the operator's tools.
- **How it showed.** Two of three nodes each had a wrong row, in different tables. Both gave up their disks, and nothing committed again.
- **Cause.** A majority was sought for each table, but a verdict takes the whole disk's vote.
- **Fix.** No disk is given up unless the seats that were compared, and are right in every disk table, are a majority. Otherwise the report says so, and names the way out.
- **Test.** `DivergenceTest.disksAreGivenUpOneAtATimeIfThoseThatAreRightAreNoMajority`
- **Cost.** Such nodes keep their wrong rows, as they do when no majority agrees, until the operator restores a backup from a node that is right.
- **An option that lost.** They could be rebuilt in turn. But the first could copy from the second, whose wrong row would then have a majority.
- **Since 0.6.0** such nodes withhold their wrong tables, and [are rebuilt in turn](../disputes.md) after all.
