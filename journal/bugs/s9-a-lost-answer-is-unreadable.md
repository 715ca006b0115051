# The rows of a lost answer could not be read after a change of the schema

**Found by** an independent test of the clients.

**How it showed.** The answer came after its table had been made and dropped, or after a name had passed to another column. Reading a row threw.

**Cause.** An outcome is kept without its tables, and the client knew only the schemas from before and after.

**Fix.** If the schema changed while an answer was lost, the client asks for the tables of its version with `ReadPastTables`, before it hands the answer on. Sending them with each answer was rejected, since a failover could then queue a definition for every call in flight. **Still open:** `PastTables` is in memory, so after a reset, or once every node has restarted, the row still throws. At first a client that had not heard of the table or the columns read them with the later names. It now throws whenever a name may have moved between columns that it did not know. Closing that needs the former definitions in the table store for as long as an earlier outcome is unconfirmed, which is a new kind of entry and of key. Or each call could name the revision that its client knew, and be refused if names have changed since, which needs no storage but a new message on the path of every call. Neither was tried.

**Test.** `ChangeTableTest`: `anAnswerThatWasLostWhileANameMovedHasTheNamesOfItsTime` and `anAnswerThatWasLostWhileItsTableCameAndWentCanBeRead`. `norIsOneWhoseTableOrColumnsItsClientHadNotHeardOf` checks that wrong names are refused. `aLostAnswerKeepsItsNamesOverAReset` shows what is open.

**Cost.** Such an answer takes one more round trip, or up to a second if no node knows.
