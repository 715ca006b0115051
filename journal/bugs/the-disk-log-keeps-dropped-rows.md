# The disk log keeps a dropped table's rows

- **Found by** a review.
- **How it shows.** They can be found in the files of `log/` until later writes have the log cut. No request or backup gives them.
- **Cause.** The log keeps its last entries for seats that are behind, whatever they hold.
- **Open.** A cut at each drop would cost every seat that is down a copy of all tables. A cut once all seats have passed the drop was not tried.
- **Test.** `BackupTest.noFileOfTheDiskLogKeepsADroppedRow`, expected to fail
