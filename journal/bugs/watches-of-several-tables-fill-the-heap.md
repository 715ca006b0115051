# Watchers of several memory tables filled the heap

- **Who found it.** An independent test of the watches of 0.8.0.
- **How it showed.** Fifty slow HTTP watchers on each node resumed from before a transaction of 15 MB in twenty tables. A majority died of `OutOfMemoryError`.
- **Cause.** A table's batch waited for those of the other tables. If there was no room to charge it, it was kept all the same, and its first charge was given back.
- **Fix.** `MergedFeed` pays for each batch before it takes it, and until the listener has had it. Keeping the charges alone would let watches that each hold half a transaction wait for each other for ever. So one that cannot take a batch which it needs gives up what it holds, reserves room for all of it at once, and asks again.
- **Cost.** When room is short, a node may send a batch more than once.
- **Test.** `EveryWatchTest.aCrowdWithLittleRoomGetsALargeTransactionWholeAndAllThatItHoldsIsCounted`
