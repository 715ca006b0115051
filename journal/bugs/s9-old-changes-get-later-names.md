# A watch's old changes got the later names of their columns

**Found by** an independent test of the clients.

**How it showed.** After two columns had traded names, a watch that resumed from before showed the two values swapped.

**Cause.** Rows hold no names, and the client used the newest schema that it knew.

**Fix.** Protocol 4 has `WatchedTable`. A node sends it before a watch's first change and whenever the names differ, from `PastTables`. Columns that have been dropped since are left out, because their values are blank.

**Test.** `WatchedSchemaTest.eachChangeHasTheNamesOfItsTime`.

**Cost.** A new version of the protocol, at feature level 4. Each watch is sent its table's definition.
