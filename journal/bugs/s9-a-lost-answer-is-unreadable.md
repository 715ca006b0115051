# The rows of a lost answer could not be read after a change of the schema

**Found by** an independent test of the clients.

**How it showed.** The answer came after its table had been made and dropped, or after a name had passed to another column. Reading a row threw.

**Cause.** An outcome is kept without its tables, and the client knew only the schemas from before and after.

**Fix.** If the schema changed while an answer was lost, the client asks for the tables of its version with `ReadPastTables`, before it hands the answer on. Sending them with each answer was rejected, since a failover could then queue a definition for every call in flight.

`PastTables` is in memory, so at first the row still threw after a reset, or once every node had restarted. From feature level 4 the table store therefore keeps former definitions too (`FormerTables`), while an earlier outcome is unconfirmed and up to 512 KiB,
and a node answers from those. An entry of the disk log begins that, so all nodes agree on where it began. A new era and a backup drop them. The client confirms nothing while it asks.

No store can remember every definition. Past that bound the client throws whenever a name may have moved, even between columns that it had not heard of. It also throws for an answer that came just before a reset which moved the change itself to the end of its epoch, since their order is then unknown.

**Test.** `ChangeTableTest`: `anAnswerThatWasLostWhileANameMovedHasTheNamesOfItsTime`, `anAnswerThatWasLostWhileItsTableCameAndWentCanBeRead`, `aLostAnswerKeepsItsNamesOverAReset` and `soDoesOneWhoseTableCameAndWentBeforeTheReset`.
`aLostAnswerWhoseNamesNoNodeRemembersIsNotReadWithTheWrongOnes` and `norIsOneWhoseTableOrColumnsItsClientHadNotHeardOf` check that wrong names are refused past the bound. `FormerTablesTest` has the edges, and `FailoverTest` the confirmation.
On a real node that was killed and started again, the row had its names.

**A failed attempt** kept definitions whatever the outcomes, so that a dropped table left a row in the store, which `SchemaTest` forbids.

**Cost.** Such an answer takes one more round trip, or about a second if no node knows. A rename or a drop also writes the table's former definition, and each seat holds up to 512 KiB more.
