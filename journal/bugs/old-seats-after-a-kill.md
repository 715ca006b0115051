# A node that returns alone names the seats of long ago (open)

- **Found by** an independent test of the core, on real processes.
- **How it showed.** A cluster moved to three new seats, and all three were killed. The first to start named the founders in its status, and an old epoch.
  It gave clients the founders' addresses too. Those had passed to another cluster, so after 20 s a client's watch ended for good with `incompatible`.
- **Cause.** A node starts from the roster in its tables, which are seldom flushed. Later rosters in its log count only once they are known to be committed, which takes a majority.
- **Fix.** None was tried. The greeting and the status could use the newest roster in the log, which `Peers.foresee` already has.
- **Test.** `RemovedSeatsTest.theFirstNodeToReturnNamesThePresentSeats`, which is expected to fail.
