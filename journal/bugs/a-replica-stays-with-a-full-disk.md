# A read replica stayed with a seat whose disk was full

**Found by** an independent test of full disks.

**How it showed.** After the next change of credentials, the replica refused every token, and still said that it was ready.

**Cause.** A replica takes the credentials from its source's disk tables. A seat fed replicas whenever it kept up with the memory log.

**Fix.** A seat whose disk does not keep up declines, unless no other seat's does (`SeatedNode.willFeedReplicas`). The lock manager feeds the replica if only its own disk works.

**Cost.** A replica changes its source when that one's disk stalls.

**Test.** `FailingDisksTest.aReplicaLeavesASeatWhoseDiskIsFullUnlessAllAre`.
