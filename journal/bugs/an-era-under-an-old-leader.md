# After a restore of folders in an upgrade, a later hand-over emptied the memory tables

- **Found by** an independent test of the commands.
- **How it showed.** With nodes of both releases started by `--disk-restored`, and one of 0.4.0 leading, the upgraded nodes never became ready. Once one of them led, it reset the memory tables with a majority up.
- **Cause.** The upgraded nodes began an era. The old leader knew of none, and served in an epoch below it.
- **Fix.** No era begins while a running seat is of 0.4. A node that goes on from an old disk then only takes its next epoch from the clocks, as that release does.
- **Test.** `RestoredInAnUpgradeTest`. The simulator's old nodes know eras, so it checks that none begins.
- **Cost.** Until every seat is upgraded, such a repair is only as safe as in 0.4.0.
