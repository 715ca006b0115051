# A node stopped where Unsafe is denied

- **Found by** an independent test of the commands.
- **How it showed.** With `--sun-misc-unsafe-memory-access=deny` it ended at its start.
- **Cause.** The workers' queue was the variant of JCTools that needs `Unsafe`.
- **Fix.** It is the variant on atomic fields.
- **Test.** `scripts/test-tarball`
- **Cost.** Not measured.
