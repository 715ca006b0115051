# One resumed watch by topic stopped each node that it asked

- **Who found it.** An independent test of the watches of 0.8.0.
- **How it showed.** A table was dropped, and made again with another key. An HTTP watcher resumed from before the drop and tried one node after another. Each halted, which emptied the memory tables.
- **Cause.** The dropped table's keys were tested by the columns of the new one, which threw. The client gave the exception to its thread's handler, which in a node is the one that halts it. A bug in an operator's order, or a tenant's, halted the node too.
- **Fix.** A resumed watch chooses its rows by the table that it follows. If it cannot, it gets a gap and the drop. Every step of a feed runs under `Watch.guard`, so an exception ends that watch with `internal`. The clients that a node runs for its callers log their errors, and an order that throws is logged and answered as unknown.
- **Cost.** Two more round trips for a watch that resumes from before a drop.
- **Test.** `EveryWatchTest.itResumesOnTheTableThatWasDroppedThoughTheNextHasAnotherKey` and `AdminLimitTest.norDoesOneInAnOrder`
