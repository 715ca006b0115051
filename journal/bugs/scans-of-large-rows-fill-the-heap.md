# Scans of large disk rows filled the heap

- **Found by:** an independent test of heavy and odd callers.
- **How it showed:** Sixteen callers each scanned 40 prefixes of three rows of 1 MB, and two seats of three ran out of heap. One such read on a replica ended the seat that fed it.
- **Cause:** `StoreReader` counted a read only when it had ended, and each of 32 short scans could bring 3 MB. A fetch that had enough kept its rows until its other reads ended. A replica was sent all of that in one message, which is copied three times. Rows on their way to a busy worker were counted nowhere.
- **Fix:** A short scan asks for 256 KiB, as a get does, and moves to the line of four long reads if there is more. A fetch ends as soon as it has enough, which is 2 MiB for a replica. No read begins while 8 MiB wait for workers (`RowsInTransit`).
- **Test:** `StoreReaderTest.theScansInFlightAskForLittle` and `fetchesDoNotPileUpRowsWhileTheyWaitForTheirScans`; `AmplifiersTest.aReplicaIsSentTheRowsOfManyScansAFewAtATime`.
- **Cost:** A scan of few rows that take over 256 KiB reads its start twice. A large read on a replica takes more round trips.
