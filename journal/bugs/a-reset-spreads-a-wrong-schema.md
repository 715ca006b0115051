# A reset spreads one seat's wrong schema to every node

**Open.** Found by an independent test of `verify`.

**How it shows.** One seat's stored schema has a wrong bit that no block's checksum shows. That seat is the first to lead after a reset, and every node serves its schema. `verify` rebuilds the seat and then finds all nodes the same, but the schema in use stays wrong. The table's next change writes it to every disk.

**Cause.** An epoch's first lock manager publishes its own stored schema, and `verify` compares only the stored ones.

**Options.** `verify` could also compare the published schema with the stored one, and have a right seat publish it again. Or a follower could check the first published schema against its own disk. Neither has been tried.

**Test.** `DivergenceTest.aWrongStoredSchemaDoesNotOutliveAResetAndAFullComparison`, which is expected to fail.
