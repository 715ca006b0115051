# Each worker's map of leases was left out of the heap's sum

- **Found by:** a review, and then measured on three processes.
- **How it showed:** With 16 workers, each of which had written rows under 99,900 leases, the lock manager's live heap grew by 98 MiB, where the manual said 16. No node stopped.
- **Cause:** `Rosters` has a map for each thread, and 100,000 leases just passed the load at which it doubles to 4 MiB.
- **Fix:** The map fills to four fifths, and so takes 2 MiB. The heap then grew by 66 MiB. The manual gives the figure.
- **Second fix:** With the reserve's 125,000 leases each map doubled again. A thread's map now takes 12,000 leases. Rows of further ones go to the sole owner's lists, under a lock that is taken once for up to 64 rows. All maps together take 8 MiB.
- **Cost:** Workers that write under more leases than that share the lock. It was not timed.
- **Tests:** `LeaseRowIndexTest.theMostLeasesTakeLittleOfTheHeapHoweverManyThreadsUseThem` and `threadsThatShareTheListsOfManyLeasesLoseNoRow`. `FullHouseTest` fills the maps.
