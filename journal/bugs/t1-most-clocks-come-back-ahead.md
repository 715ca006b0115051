# Disk rows expire early if most clocks come back ahead together

**Found by** a review of the fix for [one wrong clock](t1-one-wrong-clock-expires-every-row.md).

**How it showed.** After a reset, two of three wall clocks are a year ahead, and a row with an hour to live is deleted.

**Cause.** A cluster that was down for a year, with one clock that has stopped, shows the nodes exactly the same: the same disks, and the same readings.

**Fix.** **Open.** No rule can both count a real outage and ignore this one. Never counting an outage would keep every row alive through any downtime, and the manual promises otherwise.

**Test.** `ExpiryTest.aMajorityOfClocksThatComeBackAYearAheadChangeNothing`, which is expected to fail.

**Cost.** None.
