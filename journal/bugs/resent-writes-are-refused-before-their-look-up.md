# Resent writes were refused before their outcomes were looked up

- **Found by** an independent test of the clients and watches.
- **How it showed.** After a reset, disk batches of 100 KB ended as `unknown_outcome` with most of their timeout left. A prepared disk write was told `erased` while the pool of programs was full.
- **Cause.** A large call waits for its turn before it is decoded, and was refused if there was no room to wait. A node that lacked a call's program had to assume that it could commit in memory alone.
- **Fix.** A resent call is never refused for room: a large one waits in its frame, and a small one needs no turn. A client that is told `erased` about a call whose program the node lacked asks again with the whole program.
- **Cost.** One more round trip in the second case.
- **Test.** In `BudgetTest`: `largeResentWritesLearnTheirOutcomesThoughTheyFindNoRoomToWait` and `aResentDiskWriteIsNotErasedForLackOfRoomForItsProgram`.
