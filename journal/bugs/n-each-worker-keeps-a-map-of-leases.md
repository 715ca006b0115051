# Each worker's map of leases was left out of the heap's sum

- **Found by:** a review, and then measured on three processes.
- **How it showed:** With 16 workers, each of which had written rows under 99,900 leases, the lock manager's live heap grew by 98 MiB, where the manual said 16. No node stopped.
- **Cause:** `Rosters` has a map for each thread, and 100,000 leases just passed the load at which it doubles to 4 MiB.
- **Fix:** The map fills to four fifths, and so takes 2 MiB. The heap then grew by 66 MiB. The manual gives the figure.
- **Test:** `LeaseRowIndexTest.theMostLeasesTakeTwoMegabytesOfTheHeapForEachThread`
- **Not solved, or tried in vain:** The maps are still on the heap, and `FullHouseTest` does not fill them. With every other count at its limit too, the node relies on [refusing large calls](n-one-call-takes-a-majority.md).
