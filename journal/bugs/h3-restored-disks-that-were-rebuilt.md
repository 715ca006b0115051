# Restored folders whose disks had been rebuilt never went on

**Found by** an independent test of consensus.

**How it showed.** Two of three folders were copied, each disk was later rebuilt, and both copies were put back with `--disk-restored`. Nothing committed, and the status named no way out.

**Cause.** The newest log's voters were the rebuilt disks, so the intact node could not be elected, and the floor barred the old ones.

**Fix.** An old disk that goes on takes the id of its seat's voter in the newest log. It is then just an old copy of that voter: it has forgotten votes and entries, and `Doubt` restrains it for both.
If too few disks are left even so, the status names `recover`.

**Test.** `RestoredFoldersTest.copiesFromBeforeTheirDisksWereRebuiltGoOnFromTheNewestFolder`. It was also run on real processes.

**Rejected.** Going on from the old disks' own log would give up commits that the intact folder holds.
