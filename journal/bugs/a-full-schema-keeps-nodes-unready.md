# With a full schema, no restarted node took tokens

- **Found by** an independent test, on real processes.
- **How it showed.** A cluster with credentials and 1,024 tables was upgraded from 0.5.0. `revoke` then failed with `too_large`, and a replica that restarted did not become ready.
- **Cause.** Both need the new table `_credential_holders`, and the schema had no room for it.
- **Fix.** That table is made past the limits on tables and on their definitions' size. Only a change that grows the schema is checked, so drops still work.
- **Cost.** A schema can hold one table more than its limit.
- **Test.** `RevokedTokensTest.aNodeIsRecordedThoughTheSchemaIsFull`.
