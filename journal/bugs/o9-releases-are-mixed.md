# A release that was unpacked over another mixed their jars

- **Found by** an independent test of the commands.
- **How it showed.** The node loaded classes of both, as the file system happened to list them.
- **Cause.** The class path is `lib/*`, and the jars have their version in their names.
- **Fix.** The command refuses a `lib/` with two releases, and names them.
- **Test.** `scripts/test-tarball`
- **Cost.** Nothing.
