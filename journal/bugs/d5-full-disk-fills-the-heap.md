# A full disk filled the heap over many failovers

- **Found by** an independent test of storage.
- **How it showed.** A follower with a full disk ran out of heap after some 20 failovers.
- **Cause.** Each new leader sends a window of entries ahead, and the follower kept them all.
- **Fix.** A follower that begins a term with more than a window unstored takes nothing until that is stored.
- **Test.** `FailingDisksTest.aFullDiskHoldsNoMoreEntriesWithEachNewLeader`
- **Cost.** Nothing.
