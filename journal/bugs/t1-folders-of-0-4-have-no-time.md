# On data of 0.4.0, a wall clock that came back ahead expired disk rows

- **Found by** a review of the fix for [clocks that come back ahead together](t1-most-clocks-come-back-ahead.md).
- **How it showed.** A cluster started on folders or a backup that 0.4.0 wrote last, with its clocks a year ahead. A row with an hour to live was deleted.
- **Cause.** Release 0.4.0 stores deadlines, and the lead of the cluster's time over one wall clock. It stores no time.
  A row that was written a minute ago and meets a wrong clock looks just like one that was written a year ago, so only a person can tell.
- **Fix.** The time still starts from the wall clocks, and is stored as unconfirmed. No user's disk row expires until `twinlog clock confirm`.
  Until then a reset may take the time back to the wall clocks, but never forward. The command is refused if the time is ahead of the clocks that it vouches for.
- **Test.** In `ExpiryTest`: `clocksThatComeBackAYearAheadChangeNothingBelowLevel4`, and the three after it.
- **Cost.** One command after the first start on such data, if it has a disk table whose rows expire. Clocks that were behind at that start make the old rows late by as much.
- **Rejected.**
  - Beginning at the last reset's time, which 0.4.0 does store, needs no command. But rows would be late by the length of that epoch, often months.
  - Storing nothing until the confirmation needs no new format. But a row written by slow clocks would go early once they were put right.
  - Setting the time back in place would spare a restart. But followers and deletes that are under way still go by the later time, and would take new rows early.
