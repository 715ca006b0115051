# Two checks of the simulator excused more than they meant to

- **Found by** a second reading of the changes to `SchemaChurn`, both `Model`s and `NothingNewEarly` since 0.4.0. No seed showed it.
- **How it showed.** While the memory tables were nearly full, an index's build could fail for any reason. And the feature level could rise past any stopped seat that had ever been named in `seats lost`, with no era.
- **Cause.** Each excuse asked whether its cause was possible, and not whether it was the cause.
- **Fix.** A build that fails with no duplicates must say that the memory tables are at their limit. The level may leave a seat behind only on a node whose stored term is in an era.
- **The rest** is as strict as in 0.4.0, or stricter. `SchemaChurn` has lost an excuse for unknown outcomes. `NothingNewEarly` also reads level 3 and the disk log. The engine's `Model` follows [the fix to `concat`](n16-two-nulls-join-to-null.md), and is as exact.
- **Cost.** None.
