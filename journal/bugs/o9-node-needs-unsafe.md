# A node stopped where Unsafe is denied

- **Found by** an independent test of the commands.
- **How it showed.** With `--sun-misc-unsafe-memory-access=deny` it ended at its start.
- **Cause.** The workers' queue from JCTools needs `Unsafe`, and so did `Memory`, which holds the memory tables.
- **Fix.** Where it is denied, `Memory`'s constant handles lead to memory segments (`SegmentAccess`), and the queue is the variant on atomic fields.
- **Test.** `UnsafeDeniedTest`
- **Cost.** None where `Unsafe` is allowed. Segments were once measured a seventh slower (shared-tables.md).
