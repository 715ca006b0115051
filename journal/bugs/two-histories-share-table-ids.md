# Two histories from one snapshot gave their tables the same ids

**Found by** a review.

**How it showed.** In the simulator, a cluster lost power and changed its schema. Every machine then booted from an earlier snapshot, without `--disk-restored`, and the next id was one that had been used. Clients' watches and scans tell tables apart by id.

**Cause.** [An epoch that skips numbers](epochs-after-secret-snapshots.md) skipped at most 1,000 ids, so both histories went on from the same one.

**Fix.** At feature level 4 the ids skip as far as the schema's revision does. They stay behind a limit of 60 million, past which they skip 1,000 as before.

That left ids shared after an era, and once the skips added up to almost two years. From level 5 a table therefore also has [the random id of the history that made it](../identities.md), which cursors, watches and mirrors compare. The skip stays for clients of 0.5.0.

**A failed attempt.** The limit was a thousand million at first. An independent test of the core saw that a second restore then skipped ids by the milliseconds since the first.
That put them above the seconds since 2025, to which [an era's ids jump](h6-clients-and-replicas-outlive-the-history.md), so two later eras from one snapshot shared theirs.

**Tests.** In `SecretSnapshotsTest`: `twoHistoriesFromOneSnapshotShareNoTableId` and `aLongSkipLeavesTheTableIdsOfLaterErasApart`. `afterAnEraTheyShareOneButAListingTellsTheTablesApart` and `TwoHistoriesTest` have tables that do share an id.

**Cost.** After a power cut, the id of a new table can take four bytes in each write, not two.

**Limits.** Ids rise only where epochs do. Below level 4 they skip 1,000, since [the heap of 0.4.0 grows with the highest id](n19-table-ids-fill-the-heap.md).

**Tables made below level 5** had no history. The first change of the schema at level 7 gives them the present one's, and the lock manager makes such a change by itself (`SchemaMigration`).
Two histories that each migrate one old table give it two identities, so a listing that crosses between them starts again, which is safe. The test is `SecretSnapshotsTest.soItDoesIfRelease05MadeBoth`.
