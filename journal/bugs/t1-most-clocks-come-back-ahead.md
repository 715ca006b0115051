# Disk rows expired early if the clocks came back ahead together

- **Found by** a review of the fix for [one wrong clock](t1-one-wrong-clock-expires-every-row.md).
- **How it showed.** After a reset, the wall clocks of three nodes were a year ahead, and none of 100 rows with 30 days to live was left. A cluster of one seat needed only one wrong clock.
  An independent test of the core also lost rows when two of three clocks came back 55 s ahead, which passed for agreement.
- **Cause.** Wall clocks said how long the cluster had been down. When all of them are ahead, they and the disks read the same as after a real outage of that length, so no vote among them can be right.
- **Fix.** Wall clocks have no say. The stored time names each seat's boot, and the lead of the cluster's time over that machine's uptime (`StoredTime.Witness`, `SeatClocks`). After a reset, any seat whose machine has not booted since gives the time.
  If there is none, the time goes on from what was stored, which is now renewed every 10 s.
- **Test.** `ExpiryTest.clocksThatAllComeBackAYearAheadChangeNothingWhileOneMachineStaysUp` and `afterEveryMachineHasBootedAYearAheadARowIsLateByTheOutageAndNotEarly`. The seeds now judge disk rows across resets while clocks jump.
  On real processes all 100 rows stayed, both after a restart and with another boot id. A row of 20 s went after 20.3 s and 31.4 s.
- **Cost.** If every machine boots, or a backup is restored on other machines, disk rows are late by the time between and up to 10 s. Release 0.4.0 counted that time. Without Linux's `/proc`, no outage counts.
  While any disk table has rows that expire, there is one small disk entry every 10 s. After a reboot with a seat away, writes with a time to live wait 3 s.
- **Failed attempts.** A majority of wall clocks, and then the shortest outage that any of them showed. Each left the case of all clocks. A cap on the time that counts leaves the bug below the cap.
- **See also.** [Data that 0.4.0 wrote last](t1-folders-of-0-4-have-no-time.md).
