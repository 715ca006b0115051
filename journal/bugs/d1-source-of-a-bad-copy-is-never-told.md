# The source of a damaged copy was never told

- **Found by** an independent test of storage.
- **How it showed.** A joiner found a bad block in a follower's file and turned to another source. The follower kept its damage, the status said that a node could go down, and the next loss ended the cluster.
- **Cause.** Nothing carried the finding back.
- **Fix.** The joiner sends `BadCheckpoint`, from level 4, and the source examines its own files. If they are damaged it lends nothing more, and is rebuilt once the other disks are a majority without it. Giving up at once would end the cluster whenever the joiner has an empty disk.
- **Test.** `DisksTest.aCheckpointThatIsDamagedAtItsSourceIsFetchedFromAnotherAndTheSourceIsRebuiltAfterwards`, and `DamageTest.anExaminationFindsDamageThatTheRunningStoreHasNotMet`
- **Cost.** A new message. A joiner that one source refuses now tries the others, the leader too, before it asks that one again.
