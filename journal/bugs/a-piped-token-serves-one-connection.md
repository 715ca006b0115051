# A token from a pipe served only a command's first connection

- **Found by** an independent test of the day's fixes.
- **How it showed.** With `--token-file <(...)`, `credentials add`, `brokers add` and the `grant` of a mandate said that the cluster needs a token. The last was new, with its check of the feature level.
- **Cause.** The file was read for each connection, so that a rotation needs no restart. A pipe is empty the second time.
- **Fix.** A command reads a pipe once.
- **Cost.** One look at the file's kind for each connection.
- **Test.** `TenantSafetyTest.aTokenFromAPipeServesEveryConnectionOfACommand`.
