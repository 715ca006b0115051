# A node asked for `--disk-restored` although it had it

**Found by** the seeds' careless operator, who does what each status says, once a second.

**How it showed.** Restored nodes said "start this node with --disk-restored". Each restart brought the same words, so the cluster never went on.

**Cause.** A restored node listens for a moment before it begins an era, and its status had no words for that wait.

**Fix.** It says that the cluster is about to go on from the newest disk. That costs nothing.

**Test.** `SeedsTest`, through `Rollbacks`. Three of the first seven seeds with that step failed without the fix.
