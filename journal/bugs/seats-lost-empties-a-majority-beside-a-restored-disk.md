# Beside a restored disk, `seats lost` emptied the tables of a majority that was up

**Found by** a review, and shown by an independent test of old disks.

**How it showed.** Of five seats one was down, and three had full disks. The lock manager came back from a fresh snapshot, and the three were restarted one at a time. `seats lost` then began an era, though a majority had always been up.

**Cause.** The restored disk had an entry that the full disks never stored, and none of those was confirmed. So they passed for [still older copies](older-copies-overrule-a-restored-disk.md).

**Fix.** A majority that is up has watched the disks through each restart, so it overrules such a disk (`RecoveryQuorum.oldDisksAhead`).

**Cost.** None.

**Test.** `RestartedDisksTest.aDeclarationKeepsTheMemoryTablesOfAMajorityBesideARestoredDiskThatIsAhead`. Two of its four seeds failed without the fix.
