# A torn row that held a copy of a log passed for damage (open for records of 0.4.0)

- **Found by** a review of storage, and then shown by a test.
- **How it showed.** A power cut tore a write whose value was a log file of Twinlog. The store then refused to open. Every node that was writing that entry could give up its disk so.
- **Cause.** [The search behind a bad record](h8-bad-bit-passes-for-a-torn-tail.md) reads the torn record's own bytes, and took the records in them for later ones.
- **Fix.** The note that a record follows a sync carries the start of the database's random id, which no client knows.
- **Test.** `SyncMarkTest.aTornRowThatHoldsAnotherLogIsNoDamage`
- **Cost.** 16 bytes for each flush.
- **Its limit.** Records of 0.4.0 have no such note. Behind a torn one, any whole record counts as damage, since a bad bit in a length looks the same. The node is then rebuilt from the others, and nothing is lost.
  No node of 0.4.0 runs beside 0.6.0, so this concerns only the first start on such a folder. `norIsItBehindAMarkOfRelease04` is expected to fail.
- **An option that lost.** A record with a bad length passes its checksum at its true length, and a torn one at none. But harm to both the length and the checksum would then pass for a torn tail, and lose commits.
