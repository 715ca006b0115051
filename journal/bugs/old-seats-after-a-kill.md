# A node that returns alone named the seats of long ago

- **Found by** an independent test of the core, on real processes.
- **How it showed.** A cluster moved to three new seats, and all three were killed. The first to start named the founders in its status, and an old epoch.
  It gave clients the founders' addresses too. Those had passed to another cluster, so after 20 s a client's watch ended for good with `incompatible`.
- **Cause.** A node starts from the roster in its tables, which are seldom flushed. Later rosters in its log count only once they are known to be committed, which takes a majority.
- **Fix.** The greeting, the status and the addresses that the node dials come from the newest roster in its log (`Context.newestRoster`). Majorities still go by the committed one.
  Once the log has caught up, a roster that it did not commit is forgotten.
- **What that broke.** A node that was not ready could name a change of seats that was proposed and never committed. Alone, it has the same disk whether or not the last entry committed.
- **Second fix.** It need not know. An amendment is proposed only after the one before has committed, and only the first of a change's two amendments names other seats. So the log proves every list of seats but one that it ends on. The node names the newest that is proven (`ClusterContext.provenConfig`), and still dials all.
- **Cost.** If a node stopped between the two amendments, it names the earlier seats until it hears another, as any node does that was away.
- **Tests.** `RemovedSeatsTest.theFirstNodeToReturnNamesThePresentSeats` and `RemovedSeatsTest.aLoneNodeNamesNoChangeThatNeverCommitted`
