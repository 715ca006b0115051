# Index builds that waited took the tables past their limit

- **Found by:** an independent test of the tables.
- **How it showed:** Five memory indexes waited behind a disk build. An old index was dropped, or a node restarted, and the tables reached 892 MiB of 192.
- **Cause:** Trimming a row, copying it, and a build's entry for it each gave the row its entries in all indexes, with no check of room.
- **Fix:** A row that is trimmed or reached by a build gains no other entry. While a memory index is being built, a copy says which entries each row still lacks.
- **Test:** `WaitingBuildsTest`
- **Cost:** A new form of a copy's part, at feature level 4. Its rows are written by the loop alone.
- **Not solved, or tried in vain:** Below level 4, that is during the upgrade, a copy still makes all the entries.
