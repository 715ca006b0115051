# Each failover gave a credential more room for its keys

- **Found by:** a review of [the share](k4-one-caller-takes-the-whole-share.md).
- **How it showed:** After each failover, a credential that had used up its part of the room for keyed records got half of what was left for the others.
- **Cause:** Only the lock manager knew who held what.
- **Fix:** From feature level 6 it notes that in the memory log, and the next one goes on from there (`ReserveNotes`).
- **Test:** `MemoryLimitTest.aFailoverGivesACallerNoMoreRoomForItsKeys`.
- **Cost:** While the records fill over three quarters of their share, each pass of the loop that follows a new one writes a note.
