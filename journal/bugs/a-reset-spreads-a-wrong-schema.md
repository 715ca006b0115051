# A reset spread one seat's wrong schema to every node

**Found by** an independent test of `verify`.

**How it showed.** One seat's stored schema had a wrong bit that no block's checksum showed. That seat was the first to lead after a reset, and every node served its schema. `verify` rebuilt the seat, but the schema in use stayed wrong. The table's next change wrote it to every disk.

**Cause.** An epoch's first lock manager publishes its own stored schema, which nothing had checked.

**Fix.** Each stored row of the schema ends with a checksum (`SealedRow`), and a disk on which one fails counts as damaged. Earlier releases pass over those bytes. Their rows get a checksum at the first registration or commit that this release applies.

**Rejected.** A vote before publishing would leave two seats that differ with no lock manager, and so with no `verify --trust`. It could not help a single node.

**Cost.** Five bytes for each table.

**Test.** `DivergenceTest.noResetSpreadsAWrongStoredSchema`. A bit that was wrong before its checksum was made is [another bug](a-sealed-wrong-schema-spreads.md).
