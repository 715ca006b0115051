# Forks that are far apart can go unnoticed

**Open.** Found by a review.

**How it shows.** Disks go back without the flag, and their history has over 31 resets before a node of the other history returns. That node may be brought up to date without keeping its files.

**Cause.** [A lineage](h10-two-histories-meet.md) keeps 31 amendments, so the two lists cover no common entry.

**Options.** The tables could keep every amendment, and a beacon carry those around its receiver's last. Or a node that cannot be compared could keep its files. Neither has been tried.

**Test.** `LineageTest.andThroughMore`, which is expected to fail.
