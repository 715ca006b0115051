# An import from EMQX dropped salts, tenants and roles

**Found by** an independent test of the imports.

**How it showed.** The headers `Salt` and `Namespace`, and the value `TRUE`, were ignored with exit code 0. With `user_id,password,salt`, the hash itself logged in. A file with semicolons was refused for a missing field.

**Cause.** `EmqxUsers` looked only for exact names, and had a reader of CSV for commas alone.

**Fix.** Names and flags may have any case. An unknown field, an unclear flag, or a plain password with a salt makes the entry bad. The delimiter is found as `import` finds it.

**Cost.** A file with columns of its own must lose them first.

**Test.** In `UserFilesTest`: `emqxsCsvReadsAlikeHoweverASpreadsheetSavesIt` and `anEmqxEntryThatWouldLoseAFieldIsBad`.
