# `recover` served a row that had been outvoted

- **Found by** an independent test of the backups, as a lead.
- **How it showed.** `verify` found a seat's row wrong. Before it was rebuilt, `recover` founded a cluster from that disk, which served the row.
- **Cause.** It took the files that reached furthest, and wiped the verdict with the log.
- **Fix.** It refuses tables that carry a verdict or an open dispute, unless `--accept-disputed-rows` is given.
- **Test.** `SetAsideTest.recoverUsesTablesThatMayBeWrongOnlyOnTheOperatorsWord`
