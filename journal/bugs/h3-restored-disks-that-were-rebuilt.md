# Restored folders whose disks were rebuilt never go on

**Open.** No fix was tried, and it has no test yet.

**Found by** an independent test of consensus, on real processes at 5181495a.

**How it shows.** Two of three folders are copied, each disk is later rebuilt, and both copies are put back with `--disk-restored`. Nothing committed for 45 s, and the status named no way out.

**Likely cause.** The newest log's voters are the rebuilt disks, so the intact node cannot be elected, and the floor bars the old ones.
