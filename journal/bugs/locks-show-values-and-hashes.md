# `locks` showed values and a token's hash

- **Found by** an independent test of rights and tenants.
- **How it showed.** It listed a unique index's entry, the key of an old token's row, and a key of any length.
- **Cause.** It had its own way to print a key, without the rules of `top`.
- **Fix.** Both use `ValueText.ofKey`. A lock on an index has no key.
- **Cost.** The list does not say which entry of an index is locked.
- **Test.** `LockingTest.theListOfLocksHasNoValueNoKeyOfTheStoresTablesAndNoLongKey`.
