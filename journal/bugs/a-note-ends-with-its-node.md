# A note for the trail can end with its node

**Open.** Found by a review of the audit trail.

**How it shows.** A refusal, or the arguments of a change of a user, is missing from the trail if its node ends before the note has been committed. That is a moment, or as long as nothing commits on disk.
So is an [order](an-order-ends-with-its-node.md) to a read replica, or to a seat whose own disk takes no writes. A failover or a restart just after the commit can record a note twice.

**Cause.** These notes are committed by themselves, and wait in memory. A batch has no identity in the trail.

**What would fix it.** A change's note could be part of its commit, which needs a new request. A refusal could wait for a flush, but then any caller with no rights could make a node write to its disk.
Repeats would end if each node's last batch were a row.

**Test.** `AuditTrailTest.aRefusalOutlastsItsNode`, which is expected to fail.
