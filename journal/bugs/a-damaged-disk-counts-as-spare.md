# `mayLoseOne` became true just before a damaged disk gave up its vote

- **Found by** one failure of a test on an overloaded machine, and then repeated on real processes.
- **How it showed.** `mayLoseOne` was true, and the lock manager was killed 0.9 s later. The disk log elected no leader.
- **Cause.** A disk with known damage gives up its vote as soon as the others can spare it. That is also when `mayLoseOne` becomes true, so the disk and a waiting operator used the same spare vote.
- **Fix.** Such a disk says so in its report (`Vouching.damaged`), in a bit that 0.5.0 ignores. Neither `mayLoseOne` nor a planned stop counts on it.
- **Cost.** With three seats, both wait for one more copy of the tables.
- **Test.** `DisksTest.noNodeIsSpareWhileADamagedDiskWaitsToGiveUpItsVote`.
- **What failed.** Kills after 30 and 250 ms showed nothing, since the disk then kept its vote.
