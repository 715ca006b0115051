# A removal counted on a full disk

- **Found by** an independent test of the commands.
- **How it showed.** `seats remove` of a sound seat began beside a full one. Disk commits stopped, and it could not be undone.
- **Cause.** `Steward` counted a seat as caught up whatever the state of its disk.
- **Fix.** Only working disks count towards the old and the new majority.
- **Test.** `SeatOrdersTest.aFullDiskDoesNotCountTowardsTheNewMajority`
- **Cost.** Nothing.
