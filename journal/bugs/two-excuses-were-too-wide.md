# Two checks of the simulator excused more than they meant to

- **Found by** a second reading of the changes to `SchemaChurn`, both `Model`s and `NothingNewEarly` since 0.4.0. No seed showed it.
- **How it showed.** While the memory tables were nearly full, an index's build could fail for any reason. And the feature level could rise past any stopped seat that had ever been named in `seats lost`, with no era.
- **Cause.** Each excuse asked whether its cause was possible, and not whether it was the cause.
- **Fix.** If a build fails with no duplicates, a scan by its index must say that the memory tables are at their limit. The level may leave a seat behind only on a node whose stored term is in an era.
- **A failed attempt** looked for those words in the schema, which never shows the cause. Seed 11000000782 and one in 500 others failed on it.
- **The rest** is as strict as in 0.4.0, or stricter. `SchemaChurn` has lost an excuse for unknown outcomes. `NothingNewEarly` also reads level 3 and the disk log. The engine's `Model` follows [the fix to `concat`](n16-two-nulls-join-to-null.md), and is as exact.
- **Cost.** None.
