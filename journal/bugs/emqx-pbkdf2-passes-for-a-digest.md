# EMQX's PBKDF2 of unusual rounds passes for a simple digest

**Open.** Found by a review.

**How it shows.** Without `--hash`, the import of such a CSV or JSON file succeeds, and no password fits. A second import with `--hash` and `--replace` mends it.

**Cause.** The file does not name its algorithm, and both kinds of hash look alike. Only 4,096 rounds are tried.

**Why it is open.** The only full fix is to demand `--hash` for every salted file, which would break each import that works today.

**Test.** `UserFilesTest.emqxsPbkdf2OfOtherRoundsNeedsNoSetting`, which is expected to fail.
