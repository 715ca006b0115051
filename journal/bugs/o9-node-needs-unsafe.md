# A node stops where Unsafe is denied (open)

- **Found by** an independent test of the commands.
- **How it showed.** With `--sun-misc-unsafe-memory-access=deny` it ends at its start, before it serves or stores anything.
- **Cause.** The workers' queue from JCTools needs `Unsafe`, and so does `Memory`, which holds the memory tables.
- **Fix.** None. The queue's variant on atomic fields was tried, and the start then failed in `Memory`. Moving that to memory segments costs a seventh of the tables' speed (shared-tables.md), and was not tried again.
- **Test.** `UnsafeDeniedTest`, which is expected to fail
- **Cost.** None.
