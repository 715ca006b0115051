# Two nulls joined to a null

- **Found by:** an independent test of the tables.
- **How it showed:** `concat` of two nulls gave null, though a null counts as empty.
- **Cause:** Two nulls do not say whether the result is a string or bytes, and the code returned null for that case. The simulator's model did the same.
- **Fix:** The result is an empty string, which also passes for empty bytes in a column, a comparison or another `concat`.
- **Test:** `RunsTest.twoNullsJoinToAnEmptyValueOfEitherType`
