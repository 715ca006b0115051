# A backup over TLS ran at 14 MB a second

- **Found by** [the users' case at full size](../the-users-case.md).
- **How it showed.** A backup of 16 GB would have taken 19 minutes, where a node copied the same tables in under three. One thread of the command was always busy.
- **Cause.** The script ran `backup`, `restore` and `standby link` as commands that end in moments, with Java's quick compiler alone. That does not use the processor's instructions for TLS.
- **Fix.** Every command that can move much data gets the flags of `export`. The same backup took 175 s.
- **Cost.** Those commands also start Java's second compiler.
- **Test.** `LauncherScriptTest.commandsThatMoveMuchDataGetTheOptimisingCompiler`.
