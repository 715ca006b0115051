# The start cache stopped every command where class sharing is off

- **Found by** an independent test of the operator's tools.
- **How it showed.** With `JAVA_TOOL_OPTIONS=-Xshare:off`, the JVM refused to start. Beside it, the demo ignored `TMPDIR`.
- **Cause.** The script looked for such flags only for a node. Java does not read that variable.
- **Fix.** It looks for them before any cache, in `_JAVA_OPTIONS` too. Every command but a node and an agent is given `TMPDIR`.
- **Cost.** None.
- **Test.** `LauncherScriptTest.noCacheIsGivenBesideAFlagThatRulesItOut` and `commandsKeepTheirTemporaryFilesWhereTheShellSays`.
