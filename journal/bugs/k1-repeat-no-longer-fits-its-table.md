# A keyed HTTP request was "not applied" once its table had changed

**Found by** an independent test of the clients.

**How it showed.** After a column that it named was renamed or dropped, or its table was dropped, the repeat got `no_such_column` or `no_such_table`.

**Cause.** HTTP reads a body against the schema before it looks at the key.

**Fix.** When a keyed body does not fit the schema, its record is looked up. The answer takes its shape from an `Outline` of the steps, which needs no schema.

**Test.** `HttpFeaturesTest.aRepeatGetsTheFirstAnswerThoughItsBodyNoLongerFitsTheTable`.

**Cost.** One more round trip for such an error.
