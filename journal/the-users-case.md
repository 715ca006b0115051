# The users' own case, at full size

## The questions

The first users run nine nodes of 2 GiB, with two million devices, 60,000 transactions a second, and 40 GB of disk tables. No run had put those together.

1. Is a node's memory level after an hour of churn, do disk commits go on without a pause, and do the folders keep their documented sizes?
2. With large disk tables and the wave running, what do a failover, a wiped node, a backup, `verify` and a standby's first copy cost?
3. Under two to five times the capacity, with a slow follower, a lost zone, large rows and 5,000 clients, does every node and lease live, and is all well soon after?

One machine of 32 cores cannot say. Nine nodes of three cores fill it for the whole hour, its disk holds nine copies of 6 GB at most, and its nodes share one page cache and one disk.
The smallest cluster that answers is nine machines of three cores for each of the first two questions, side by side, with their drivers, and three small ones for the standby while it copies. The third question reuses the first nine.
