# A folder that was emptied under its node was then refused

- **Found by** an independent test of storage.
- **How it showed.** The node waited, and at its next start took its folder for a foreign one.
- **Cause.** The probe of a failed store made that store's folder again, with no mark of format beside it.
- **Fix.** The probe leaves an empty data folder alone, and logs that the node must be restarted. The lock went with the files, so the node does not go on by itself.
- **Test.** `ReopeningTest.aDataFolderThatWasEmptiedStaysEmptyForTheNextStart`
- **Cost.** Nothing.
