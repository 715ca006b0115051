# A lock manager that was cut off served no stale disk rows

- **Found by:** an independent test of the tables.
- **How it showed:** Cut off under disk writes, it answered every stale read of a disk row with `unavailable`.
- **Cause:** Taking back a publish forgot all recent disk writes, and then required a table store that had every published commit. The store gets those only when they are settled, which takes the other nodes.
- **Fix:** After such a rollback the unsettled commits are taken from the outbox again.
- **Test:** `DeposedReadsTest`. Its first form passed without the fix, because each disk commit settles those before it. It now cuts the node off under eight writers, once one publish is unsettled and a later one is not committed.
