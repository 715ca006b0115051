# `users import` refused a repeated plain entry

**Found by** an independent test of the imports.

**How it showed.** A file that had the same line twice was refused, and `--skip-bad` left the user out.

**Cause.** Each password got a random salt before the entries were compared.

**Fix.** The salt comes from the user's name and a random value of the import.

**Cost.** None.

**Test.** `UserFilesTest.aRepeatedPlainEntryCountsOnce`.
