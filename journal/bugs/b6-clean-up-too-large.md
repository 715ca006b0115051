# An ID with many subscriptions could never be admitted again

An independent test with real brokers found it. With 50,000 rows, both its release and its takeover failed with `too_large`.

**Cause.** The clean-up had to fit in one transaction, and a failed release was given up.

**Fix.** `Release` frees the ID alone, and `PagedCleanUp` deletes the rows in pages. A takeover that is too large leaves the clean-up to the loser's broker, and says so in its notice.

**Test.** `RegistryRowsTest.moreRowsThanOneTransactionMayDeleteAreCleanedUp`.
