# Folders from before level 4 go back without an era

**Open.** No fix was tried, and it has no test yet.

**Found by** an independent test of consensus, on real processes at 5181495a.

**How it shows.** Snapshots are taken at level 3. The level rises, a column is dropped and added, and all folders are put back with `--disk-restored`. A running client reads 0 where the row holds 500.

**Likely cause.** The level goes back with the folders, so the schema's revision does not jump.
