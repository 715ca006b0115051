# A seed waited for a command that its operator never gave

**Found by** seed 997954000001327.

**How it showed.** No damaged disk was rebuilt. All three seats said that the clocks disagreed, and asked for `--epoch-above`.

**Cause.** A flagged disk was [ahead of the other two](older-copies-overrule-a-restored-disk.md), so it had to begin an era. The wait was right, but the simulated operator answered it only after careless rollbacks.

**Fix.** It also does so while the cluster heals. Nothing in a node changed.

**Test.** That seed.
