# A torn row that held a copy of a log passed for damage

- **Found by** a review of storage, and then shown by a test.
- **How it showed.** A power cut tore a write whose value was a log file of Twinlog. The store then refused to open. Every node that was writing that entry could give up its disk so.
- **Cause.** [The search behind a bad record](h8-bad-bit-passes-for-a-torn-tail.md) reads the torn record's own bytes, and took the records in them for later ones.
- **Fix.** The note that a record follows a sync carries the start of the database's random id, which no client knows.
- **Records of 0.4.0** have no such note, and a bad bit in a length makes a record look torn. But a batch's items have lengths of their own (`LoggedBatch`). If the batch has the next sequence number, and its items run past the end of the file too, it is torn, and whatever follows lies within it.
- **Options that lost.** A record with a bad length passes its checksum at its true length, and a torn one at none. But harm to both the length and the checksum would then pass for a torn tail, and lose commits.
  Asking that the later record have the next sequence number fails too: the stored log in the test has just that number.
- **Cost.** 16 bytes for each flush. The first start on a folder of 0.4.0 holds one batch in memory while it checks the log.
- **Tests.** In `SyncMarkTest`: `aTornRowThatHoldsAnotherLogIsNoDamage`, `norIsItBehindAMarkOfRelease04` and `behindAMarkOfRelease04NoHarmToARecordsHeaderPassesForATear`.
