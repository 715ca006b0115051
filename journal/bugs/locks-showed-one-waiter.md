# `locks` showed one waiter where 60 waited

- **Found by** using the command under a busy disk row, on real processes.
- **How it showed.** The holder, and each lock in line, had one waiter. With two shared holders, one of them had none.
- **Cause.** Waiters for a row form a chain, so that each release wakes one. The listing counted only those that an owner wakes itself.
- **Fix.** `ListedLock` adds up the line behind each owner, and credits the first of a line to every holder that it conflicts with. Held locks are listed first, so that the limit of 1,000 cuts waiters only.
- **Cost.** A listing sorts the waiting locks under the table's monitor.
- **Test.** `LockingTest.eachHolderIsListedFirstWithTheWholeLineBehindIt`
