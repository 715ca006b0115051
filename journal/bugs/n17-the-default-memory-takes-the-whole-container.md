# The default memory took a whole container, or missed its limit

- **Found by:** a review.
- **How it showed:** Under a limit of exactly 2 GiB the default was `2g`. A limit on a parent control group was not looked at.
- **Cause:** The seven eighths applied only below 2 GiB, and the JDK reports only the innermost group of version 2.
- **Fix:** The default is seven eighths of the limit, from `1g` to `2g`. The limits of parent groups count. The tables' share is also kept within their range of addresses, whatever `memory` is.
- **Test:** `MemoryBudgetTest`, on files that stand in for the groups. No real container was tried.
- **Cost:** Under a limit of 2 GiB, a node with no setting has 1,792 MiB.
- **Not solved, or tried in vain:** Under a limit of exactly 1 GiB the node still takes all of it, since it cannot run in less.
