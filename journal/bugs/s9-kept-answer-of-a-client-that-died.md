# A repeated answer had the newest names if its first client died at the commit

**Found by** a review of the fix for [kept answers](s9-kept-answer-gets-later-names.md).

**How it showed.** The client died between a keyed commit and the note of its version. A column was renamed within five minutes, and the repeat named it the new way.

**Cause.** The names were kept by that note.

**Fix.** The lock manager adds the definitions when it computes the results to keep, so they commit with them, whichever release the client is of. A definition that would not fit the record is replaced by a checksum of its names. If those have changed by the repeat, it gets `unknown_outcome` with the commit's version, and never wrong names.

**Test.** `KeyedCallTest`: `aRepeatNamesTheColumnsAsTheyWereThoughTheFirstClientDiedAtTheCommit` and `resultsThatLeaveNoRoomForTheirNamesAreNeverGivenWithOthers`.

**Cost.** A keyed request is refused if the share of records has no room for its definitions. Before, it ran and lost its names.
