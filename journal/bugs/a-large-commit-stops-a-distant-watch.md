# A commit that was slow to arrive stopped a watch

- **Found by** an independent test of the clients and watches.
- **How it showed.** Over 8 Mbit/s, a watch that read the change log never got past a commit of 13 MB.
- **Cause.** `ChangeReader.readPage` had the client's timeout, and each retry began the page again.
- **Fix.** A read may take twice as long as the last one did, up to the longest timeout of ten minutes.
- **Cost.** The page is sent again for each doubling.
- **Test.** `WatchTest.aPageOfTheChangeLogMayTakeLongerThanTheTimeout`, in the client
