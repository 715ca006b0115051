# A keyed disk write ran twice, because its record was in memory

**Found by** an independent test of the clients.

**How it showed.** A memory table was made again on disk. A keyed write through a node that had been idle ran again after a reset.

**Cause.** The client chose the table for the record by a schema of any age, and nothing checked the choice.

**Fix.** The node checks it when it compiles the program (`KeyedRequests.checkPlaceOfRecord`), and refuses with `wrong_type`. That error is never remembered, and HTTP nodes of 0.4.0 already read the schema again after it. The Java client now does so too.

**Test.** `KeyedCallTest.aClientThatKnowsATableAsItWasInMemoryStillKeepsItsRecordOnDisk`.

**Cost.** A Java client of 0.4.0 gets one `wrong_type` in this case.
