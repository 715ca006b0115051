# Pages of the change log filled the heap

- **Found by:** an independent test of heavy and odd callers.
- **How it showed:** Each node had 70 slow HTTP watchers of `tables=`. One commit of 8 MB ended a majority, and the memory tables were lost.
- **Cause:** `ChangeFeed` and `GapFiller` gave their pages to listeners without charging the `ChangeQuota`.
- **Fix:** `ChangeReader`, which both use, charges each page until its listener has finished. It drops a page that finds no room, and asks again later. The changes that its watch holds back could keep it out, so those are dropped too, and read from the log.
- **Test:** `PageQuotaTest`; `FullHeapTest.changesThatAreHeldBackMakeWayForAPage`; `AmplifiersTest.busyListenersOfTheChangeLogHoldNoMoreThanTheirQuotaAndMissNothing`.
- **Cost:** Many watchers get a large commit in turn, and a page that is dropped is read again.
