# A failed listing of a folder stopped the node

- **Found by** an independent test of storage.
- **How it showed.** EIO while a folder was listed ended the process with 70. On a majority the memory tables were lost.
- **Cause.** The stream of `Files.list` throws `UncheckedIOException`, which no store thread catches.
- **Fix.** `Folders.list` throws its cause, which is an ordinary failure of the disk.
- **Test.** `UnreadableFileTest.aListingThatFailsHalfWayIsAnOrdinaryFailureOfTheDisk`
- **Cost.** Nothing.
