# A node that `verify` had outvoted copied from another such node

- **Found by** a search for [the same mistake](two-verdicts-end-the-cluster.md) in the memory tables, in the simulator.
- **How it showed.** Two of three nodes were wrong, in different tables. The first was rebuilt from the second, whose wrong row then had a majority. The next `verify` outvoted the node that was right.
- **Cause.** Each node got its verdict only when it next asked, up to 250 ms after the other.
- **Fix.** The lock manager sends all verdicts as it reaches them.
- **Test.** `DivergenceTest.twoNodesWithDifferentWrongMemoryTablesAreBothRebuilt`
- **Cost.** None. The message is that of 0.4.0.
- **Its limit.** A node gives copies until it hears its verdict, which for a disk any seat passes on. So does [a node whose wrong row has not been found](a-copy-gives-a-wrong-row-a-majority.md).
