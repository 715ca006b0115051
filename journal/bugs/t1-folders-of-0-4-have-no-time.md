# Below feature level 4, a wall clock that comes back ahead expires disk rows (open)

- **Found by** a review of the fix for [clocks that come back ahead together](t1-most-clocks-come-back-ahead.md).
- **How it showed.** A cluster at level 3 was reset with its clocks a year ahead, and a row with an hour to live was deleted. The same holds for the first start of 0.5.0 on folders or a backup that 0.4.0 wrote last. The manual of 0.4.0 says so.
- **Cause.** Release 0.4.0 stores deadlines, and the lead of the cluster's time over one wall clock. It stores no time.
- **Fix.** None is possible for data that 0.4.0 wrote. A row that is due at some moment, on a node whose clock says a year later, may have been written a minute ago with an hour to live, or a year ago.
  The files and the clock are the same in both cases. The only safe rule is to begin at a time before every possible write, and the old rows would then be late by decades.
  While a seat still runs 0.4.0, the time cannot be stored either: that seat could not read the entry, and would go by its own wall clock if it led.
- **Test.** `ExpiryTest.clocksThatComeBackAYearAheadChangeNothingBelowLevel4`, which is expected to fail.
- **Cost.** None. A rolling upgrade has no reset, and stores the time as soon as the level rises.
