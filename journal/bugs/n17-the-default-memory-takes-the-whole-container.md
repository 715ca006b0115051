# The default memory took a whole container, or missed its limit

- **Found by:** a review.
- **How it showed:** Under a limit of exactly 2 GiB the default was `2g`. A limit on a parent control group was not looked at.
- **Cause:** The seven eighths applied only below 2 GiB, and the JDK reports only the innermost group of version 2.
- **Fix:** The default is seven eighths of the limit, and at most `2g`. So that this also holds for 1 GiB, a node can now run in `896m`. The limits of parent groups count. The tables' share is also kept within their range of addresses, whatever `memory` is.
- **Test:** `MemoryBudgetTest`, on files that stand in for the groups. No real container was tried.
- **Cost:** With no setting, the memory tables get 929 MiB under a limit of 2 GiB, and 69 under one of 1 GiB. They had 1,175 and 192, and setting `memory` gives that back.
