# A continued scan went on in a replaced table, and committed

**Found by** an independent test of the clients.

**How it showed.** An HTTP transaction that continued a scan and wrote was accepted after the table had been dropped and made again.

**Cause.** The page's mark was checked before sending, against a catalog of any age.

**Fix.** `SchemaGuard` tests the schema in the client, and puts two steps before the program that fail it unless that very revision is in force. If they do, it reads the schema and tests again. It is made of a scan and a check, so it needs no new protocol and works on nodes of 0.4.0. Java programs that continue a scan get it too. Within an interactive transaction such a program runs under locks, and its result is tested before the commit; a review found that this was missing at first.

**Test.** `ContinuedScanTest.aClientThatHasNotHeardOfAChangeWritesOnlyIfItsTableIsStillThere`.

**Cost.** Such a program has two more steps, and two more round trips after any change of the schema that its client has not heard of.
