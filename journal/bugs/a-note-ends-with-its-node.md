# A note for the trail can end with its node

**Partly fixed.** Found by a review of the audit trail. [Orders](an-order-ends-with-its-node.md) and [refusals](a-refusal-ended-with-its-node.md) at a seat were fixed first.

**How it showed.** The arguments of a change of a user were missing from the trail if its node ended before the note had been committed. So was the count of the refusals past a ration, which was noted once a minute.
So were orders and refusals at a read replica, or at a seat whose own disk took no writes. A failover or a restart just after the commit could record a note twice.

An independent test of the standby then found that a planned switch needs no fault for it: a note that missed the fence stayed at the old site, for 6 of 1,863 changes.

**Cause.** These notes were committed by themselves, and waited in memory. A note had no identity in the trail.

## The fixes

- **A change's note is in its commit**, from level 8. It is the last step of the transaction, so it needs no new request and follows every retry.
  The lock manager cannot tell a node's client from the caller's own, since over HTTP both show the caller's token. So a node seals its note with the root hashes. A note with no good seal begins with `client:`, and has the ration and length of any other that a tool states.
  A change of unknown outcome no longer has an entry that says so: it has the entry if it was made.
  At first a client that had yet to connect took the older way, since its protocol version was zero. An independent test killed a node after a credential's first change there, and 16 of 26 removals had no entry.
  Such a client now asks a node first, which costs one local read. The other uses of `protocolVersion()` were read: each follows an answer, or means to test for zero. `TenantSafetyTest.soHasAChangeThatIsItsCredentialsFirstRequest`
- **Receipts.** A row for each node has the fingerprints of its last 1,300 notes, and is written in the commit that records them. That covers a batch and all that a folder keeps.
  Two true notes can be equal, as for two refusals in one millisecond. So a node dates the second a millisecond later, and no message or file needs a new field.
- **A replica** holds its answer until the trail has the note, for at most a second. So does a seat whose folder is full or takes no writes.
- **A flood's count** is noted whenever it has doubled, from the first refusal past the ration, and those notes wait in the folder. So at least half is in the trail. A flood of 100,000 costs 16 more entries.

**Rejected.** A note of intent in the folder before each change would cost two flushes, let a tenant's failed changes write to the disk, and be of no use at a replica.
The last batch's id alone would not cover a restart, after which the same notes come in other batches. Receipts in a memory table would be gone after the reset that such a restart often causes.

**Cost.** A new step, and a seventh table of the store's own, which takes the last free id. A batch of notes reads one row and rewrites it, with up to 10 KB. A refusal at a replica takes one disk commit longer.

**Tests.** In `AuditTrailTest`: `aChangesNoteIsInItsCommitOrNowhere`, `aNoteIsRecordedOnceWheneverTheLockManagerEnds`, `orIfItsNodeFindsItInItsFolderAfterAReset` and `halfTheCountOfAFloodOutlastsItsNode`.
On real nodes: `TenantSafetyTest.aChangeHasItsEntryInItsOwnCommitAndOnlyANodeCanVouchForOne` and `StrangerNodeTest.aReplicaHoldsAnOrdersAnswerWhileItsEntryCannotBeCommitted`.

## What is left

- The doubling does not make a count exact. That would take a write for each refusal, which the ration is there to prevent, or a wait that holds a flood's connections open. `AuditTrailTest.theCountOfAFloodOutlastsItsNode` is expected to fail.
- A replica has nowhere to keep a note while nothing can commit.
- `users import`, `sessions` and `brokers finish-upgrade` still state what they did after their commits. The commits name the credential and the keys.
