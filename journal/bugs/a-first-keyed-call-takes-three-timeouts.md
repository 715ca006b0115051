# A cluster's first keyed call took up to three timeouts

- **Found by** an independent test of the clients and watches.
- **How it showed.** With slow disks, the call ended long after its deadline.
- **Cause.** Making each table for the records, and reading the schema, had a whole timeout of its own.
- **Fix.** Every call up to the request's own run gets only the time that is left.
- **Cost.** None.
- **Test.** `KeyedCallTest.theFirstKeyedCallEndsByItsDeadlineThoughItsTablesAreSlowToMake`
