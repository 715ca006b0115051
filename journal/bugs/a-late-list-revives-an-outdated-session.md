# A late list after a restore revived an outdated session

**Found by** `FleetSeedsTest`, before any release had it.

**How it showed.** A device moved to another broker after the backup. After the restore it connected to its first broker again, before the other had listed its sessions. Once that had, the device's present session counted as outdated, and the older one as live.

**Cause.** A connection to a row's only holder wrote nothing. So the row still seemed to be as the backup had it, and the audit took the other broker's stamp for the latest.

**Fix.** An ID's first connection after a restore always notes its moment, in `Holders.afterConnecting`.

**Cost.** One disk commit for each stored session, once after a restore.

**Test.** `SessionRuleTest.aConnectionAfterARestoreOutdatesASessionThatIsListedOnlyLater`.
