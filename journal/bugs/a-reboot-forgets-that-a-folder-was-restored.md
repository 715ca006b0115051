# A reboot made restored folders pass for current

**Found by** an independent test of [the two policies](../restarted-disks.md).

**How it showed.** Three folders went back to snapshots. Each node was started once with `--disk-restored`, and its machine rebooted before the others had answered. Replacing a pod to remove the flag does the same.
The cluster then went on with no era, and its epoch fell from 1800000004096 to 12.

**Cause.** The disk's mark only kept `--trust-disks` from counting it. We had taken that for enough, since the next start is in doubt anyway. But a doubt ends when every seat has answered, even if all of them are old.

**Fix.** The mark bars the disk, as the count in memory does. It holds the number of its boot. A disk that goes on starts a new era of boots, so that one write also lifts the bar.

**Tests.** In `RisingEpochsTest`: `restoredFoldersStayOldThroughAReboot`, and for the lifting `foldersThatHaveGoneOnNeedNoFlagAfterAReboot`.

**Cost.** Such nodes ask for the flag again, as they already did after a restart without a reboot.

**Not chosen.** Storing the order to go on would save that start. But `--epoch-above` would have to be stored with it, and both could be obeyed long after they were true.
