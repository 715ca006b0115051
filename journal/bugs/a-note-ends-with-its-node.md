# A note for the trail can end with its node

**Open.** Found by a review of the audit trail. [Orders](an-order-ends-with-its-node.md) and [refusals](a-refusal-ended-with-its-node.md) at a seat are fixed.

**How it shows.** The arguments of a change of a user are missing from the trail if its node ends before the note has been committed. So is the count of the refusals past a ration, which is noted once a minute.
So are orders and refusals at a read replica, or at a seat whose own disk takes no writes. A failover or a restart just after the commit can record a note twice.

**Cause.** These notes are committed by themselves, and wait in memory. A batch has no identity in the trail.

**What would fix it.** A change's note could be part of its commit, which needs a new request. To keep each step of a count would let a flood write to the disk, which the ration is there to prevent.
Repeats would end if each node's last batch were a row.

**Test.** `AuditTrailTest.theCountOfAFloodOutlastsItsNode`, which is expected to fail.
