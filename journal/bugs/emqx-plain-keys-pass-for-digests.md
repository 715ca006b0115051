# EMQX's plain keys passed for digests

**Found by** an independent test of the imports, in the code.

**How it showed.** Without `--hash`, an archive of an EMQX that is set to `plain` was imported if its keys had as many hexadecimal digits as a digest. No key then fitted.

**Cause.** Of the archive's settings, only `pbkdf2` stopped the import.

**Fix.** `plain` does too, and the message names the flag. That is its only cost.

**Test.** `UserFilesTest.anArchiveWhoseSecretsCouldPassForDigestsNeedsItsAlgorithm`.
