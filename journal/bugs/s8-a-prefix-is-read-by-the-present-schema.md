# An HTTP watch with a prefix got 404 when it resumed after a drop

**Found by** an independent test of the clients.

**How it showed.** It missed the table's last changes, which a watch without a prefix got.

**Cause.** `WatchLines.open` read the prefix by the present schema.

**Fix.** It asks for the table as it was at the version to resume after, for which `ReadPastTables` now also takes names. A prefix that does not fit that one is read by the present table.

**Test.** `HttpFeaturesTest.aWatchWithAPrefixResumesUnderTheKeyOfItsTime`.

**Cost.** One more round trip for such a watch.
