# A mirror keeps a wrong row after the cluster has repaired it

- **Found by** a review, and then shown in the simulator.
- **How it shows.** A mirror lists a table from a seat that has a wrong disk row. `verify` rebuilds that seat, and every node serves the right row. The mirror says that it follows, and has the wrong one.
- **Cause.** A repair is no commit, so no watch carries it. The mirror's watch goes on at another node with no gap. A mirror that was tied to the wrong seat with `onNode` did get the right row.
- **Why it is open.** The node that feeds a watch need not be the one that gave the listing, and the client may be away during the repair. So every node would have to know the version of each table's last repair, and give a gap to any watch from before it. That needs a new record.
- **Test.** `DisputeTest.aMirrorForgetsTheWrongRowThatItListed` is expected to fail.
