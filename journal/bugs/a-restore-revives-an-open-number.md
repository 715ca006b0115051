# A restore revives an open QoS 2 number

**Found by** `FleetSeedsTest`, with a fake store that drops any PUBLISH whose number it has open, as Artemis and Aedes do.

**How it showed.** A device left a number open on one broker, and made a clean start on another. The cluster was restored from a backup between the two. The device returned to the first broker, which resumed its session, and acknowledged and dropped a new message with that number.

**Cause.** A restore forgets the clean starts that its backup lacks, so nothing says that the session is outdated.

**Fix.** Aedes compares the message with the one that its store has under that number. Artemis keeps only the numbers, so the plugin [stores a digest beside each](a-crash-and-a-restore-double-qos-2.md).
After a restore those decide, and any other message frees its number. A first fix freed a number only for a message with no DUP flag, and so still dropped one whose first try was lost.

**Cost.** That of the digests.

**Still open.** A new message that has the open one's number, topic and payload, and whose first try was lost, is taken for a repeat. The broker gets the same bytes in both cases, and the restore has erased the only record that tells them apart.

**Tests.** `MovingDevicesTest.aNumberThatARestoreHasRevivedDropsNoNewMessage`, `norOneWhoseFirstTryWasLost`, `aRepeatArrivesOnceThoughTheBackupLacksItsReceipt`, and "is heard though a restore has undone the clean start that ended its numbers" in `moves.test.js`, whose part "also if its first try is lost" is expected to fail.
