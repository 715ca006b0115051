# A watch from an old feature level missed a drop, or heard of one that never was

- **How it showed.** A cluster at level 6 could still hold the gaps in the records of older levels. A new watch from such a version went wrong in three ways:
  it [missed a drop of level 4](a-drop-below-level-5-is-forgotten.md), it was [told of a drop](a-forgotten-drop-is-assumed.md) for which level 5 had lost 256 tombstones, or it [took a disk table for empty](a-reader-stops-between-a-reset-and-its-gap.md) after a reset.
- **Cause.** Each case had a guess of its own, since nothing said from which version the records were whole.
- **Fix.** The first change of the schema at level 7 stores its version among the identities, under id zero, so replicas and backups have it too. A cluster that never had a table stores 1.0.
  A node tells a new watch from before that version when it cannot say which table the name meant. The client then gives one gap, up to the present, and no reset. So the reader lists the table whatever it took it for, and never holds a version that is in doubt.
  This replaces the client's gap after a reset, and the search of the change log for drops.
- **Cost.** Such a watch gets a gap even if nothing was dropped, and a gap in place of `dropped` if 256 other drops followed before the migration. A client of 0.7.0 passes over the new field, and behaves as before.
- **Tests.** `WatchesFromOldLevelsTest`
