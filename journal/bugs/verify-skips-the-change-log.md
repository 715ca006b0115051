# `verify` passed over the change log and the stored schema

**Found by** an independent test of the operator's commands.

**How it showed.** A seat whose change log differed was called the same as the others, though watches and continuous backups read it.

**Cause.** The comparison read only the keys of rows and index entries.

**Fix.** From feature level 6 it covers both, as `(change log)` and `(schema)`. They are disputed, withheld and rebuilt as tables are. The schema is compared by its content, since nodes may have stored it with different releases.

**Cost.** `verify` also reads the change log.

**Test.** `DivergenceTest.aFullComparisonFindsAWrongChangeLog` and `aFullComparisonFindsAWrongStoredSchema`
