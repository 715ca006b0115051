# The default memory took a whole container, or missed its limit

- **Found by:** a review.
- **How it showed:** Under a limit of exactly 2 GiB the default was `2g`. A limit on a parent control group was not looked at.
- **Cause:** The seven eighths applied only below 2 GiB, and the JDK reports only the innermost group of version 2.
- **Fix:** With no setting, an eighth of the limit is not lent to the row cache, the log's window or the watches' history (`MemoryBudget.unlentBytes`). The memory tables alone may grow into it, up to the limits of 0.4.0.
  The limits of parent groups count. The tables' share is also kept within their range of addresses, whatever `memory` is.
- **Test:** `MemoryBudgetTest`, on files that stand in for the groups, and `UnequalMemoryTest.whatIsUnlentGoesToTheTablesAndNotToTheWindow`. No real container was tried.
- **Cost:** In such a container the cache and the history are smaller. A node whose tables are nearly full can still take the whole limit, as in 0.4.0.
- **Failed attempt:** The default was first made seven eighths of the limit. That lowered the tables from 1,175 to 929 MiB in 2 GiB, and from 192 to 69 in 1 GiB. Users could work at the old limits, since the fullest node
  of the crowd's test had 1,908 MiB of `2g`. An upgraded node would have been too small for their tables.
