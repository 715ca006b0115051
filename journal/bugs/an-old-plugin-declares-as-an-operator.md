# A declaration through a plugin of 0.6.0 counted as an operator's

**Found by** an independent test of the upgrade.

**How it showed.** A confined user declared a queue on a broker of 0.6.0. An upgraded broker [replaced another user's queue](a-confined-user-replaces-anothers-queue.md) with it.

**Cause.** A row with no user meant an operator, and 0.6.0 records none.

**Fix.** A row without a count of deletions is one of 0.6.0. Its declarer may replace no unshared queue on another address.

**Cost.** That goes for an operator on such a broker too.

**Test.** `SharedQueuesTest.aDeclarerThatAnOldPluginDidNotRecordIsNoOperator`.
