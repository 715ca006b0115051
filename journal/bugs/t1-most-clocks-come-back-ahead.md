# Disk rows expire early if the clocks come back ahead together (open for all clocks)

- **Found by** a review of the fix for [one wrong clock](t1-one-wrong-clock-expires-every-row.md).
- **How it showed.** After a reset, two of three wall clocks were a year ahead, and a row with an hour to live was deleted.
- **Cause.** The majority's word on the outage was taken, though another clock denied it.
- **Fix.** The shortest outage counts that any answering clock shows, unless that clock disagreed before the reset too. If the majority claims over two minutes, the other seats are awaited for 3 s.
- **Test.** `ExpiryTest.aMajorityOfClocksThatComeBackAYearAheadChangeNothing`. `clocksThatAllComeBackAYearAheadChangeNothing` is expected to fail.
- **Cost.** One clock that comes back slow makes disk rows late by the outage. After a long outage with a seat away, writes with a time to live wait 3 s.
- **What is left.** The case in which every clock that answers is ahead. After a reboot the nodes have only their disks and those clocks, and both read the same as after a real outage of that length. So a rule that keeps these rows also keeps every row through every outage, where 0.4.0 lets their time run on. A cap on the time that counts has the same fault above the cap, and the bug below it.
