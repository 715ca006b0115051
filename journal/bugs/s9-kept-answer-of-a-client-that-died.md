# A repeated answer has the newest names if its first client died at the commit

**Found by** a review of the fix for [kept answers](s9-kept-answer-gets-later-names.md).

**How it showed.** The client dies between a keyed commit and the note of its version. A column is renamed within five minutes, and the repeat names it the new way.

**Cause.** The names are kept by that note.

**Fix.** **Open.** The transaction would have to keep them itself. Clients of 0.4.0 would see them as results, so a new client must ask for that with a new expression, which needs a new version of the protocol. That was not tried.

**Test.** `KeyedCallTest.aRepeatNamesTheColumnsAsTheyWereThoughTheFirstClientDiedAtTheCommit`, which is expected to fail.

**Cost.** None.
