# A node served the folder of a cluster of one seat

**Found by** an independent test of repairs.

**How it showed.** A seat of a cluster of three was started on the folder of an earlier trial with one seat. It served that folder, and acknowledged writes that the real cluster never saw.

**Cause.** The check for a foreign folder looked only at the seats that the folder knew, and by those the node was a majority.

**Fix.** The seats in the settings count too, so the node exits once they answer from another cluster. They may be out of reach, so a voter whose folder has never heard of most of the listed seats is in doubt until all of them have answered.

**Test.** `VouchingTest.theFolderOfAClusterOfOneSeatIsNeverServedInALargerOne`.

**Cost.** A node that is restarted with a list that doubles its cluster waits until the new nodes run.
