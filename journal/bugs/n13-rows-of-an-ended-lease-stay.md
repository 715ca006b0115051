# The rows of an ended lease stayed for ever

- **Found by:** an independent test of load.
- **How it showed:** 1,000 tiny rows had ten index entries of 7 KB each. After their lease had ended they were never deleted.
- **Cause:** A sweep measured its batch by the rows alone. With their entries it passed the limit on a transaction's writes, and the same batch was sent again for ever.
- **Fix:** It stops at 1 MiB of writes, entries included, and leaves the rest to the next batch. Expiry makes its own batch smaller when that is too large, and the test covers it too.
- **Test:** `UpkeepTest.tinyRowsWithLongIndexEntriesAreDeletedWhenTheirTimeIsUp`
