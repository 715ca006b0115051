# backup exited with 1 when no node could serve it

- **Found by** an independent test of the commands.
- **How it showed.** If all nodes went down half way, it exited with 1, and not with the 4 of a refusal that may be tried again.
- **Cause.** The failure was an `IOException`.
- **Fix.** It is `unavailable`.
- **Test.** `ClientCommandsTest.aBackupThatNoNodeCanServeMayBeTriedAgain`
- **Cost.** Nothing.
