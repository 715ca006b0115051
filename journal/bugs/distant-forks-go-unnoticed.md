# Forks that were far apart could go unnoticed

**Found by** a review.

**How it showed.** Disks went back without the flag, and their history had over 31 resets before a node of the other history returned. That node could be brought up to date without keeping its files.

**Cause.** [A lineage](h10-two-histories-meet.md) kept 31 amendments, so the two lists covered no common entry.

**Fix.** The tables keep every amendment. A beacon still carries 32, which begin before its receiver's last. A node that is further behind follows no peer until that has answered it. No format changes.

**Cost.** About seven bytes on each disk for each reset.

**Tests.** `LineageTest.andThroughMore`. `ForksTest.andHoweverManyResetsThatHasHadSince` passed before too, and failed with a first form of the fix that lacked the wait for an answer.
