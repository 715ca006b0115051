# Emptied leases filled the memory tables

- **Who found it.** An independent test of the limits of 0.8.0.
- **How it showed.** A tenant with a cap of 8 MiB wrote 2,047 rows under each of many leases, and deleted them. The tables were empty and full, for every credential.
- **Cause.** A lease's list of rows was weeded only when a later write under that lease filled it.
- **Fix.** Each thread counts the listed rows that it deletes, moves or takes from their lease. Once half of all listed rows may have gone, `LeaseWeeder` weeds every list, in short steps of the store's upkeep. The lists thus stay in proportion to the rows that are left.
- **Cost.** A delete reads its row's lease. For a lease with a list there are up to two later looks at an address, with the workers stopped. The wave's large leases have no lists.
- **Test.** `LeaseRowIndexTest.theListsOfIdleLeasesShrinkWithTheirRows`

## With two workers

An independent test of that fix had one client write 2,000 rows under each lease, and another write 4,000 and delete them all. The lock manager kept 16 KB for each lease, until its tables were full.
The lease was unlisted in the deleting thread, which therefore counted none of its deletes, though the other thread still had a list. Now every leased row that goes is counted, unless all lists together have under 4,096 addresses.
So large leases beside many small ones now bring on weedings too, at the same two looks for each delete. That was not timed. The test is `soDoThoseOfALeaseThatIsUnlistedInTheThreadWhichDeletes`.
