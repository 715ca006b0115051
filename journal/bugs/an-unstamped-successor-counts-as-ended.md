# A session that replaced an unstamped one without the adapter counted as ended

**How it showed.** A clean start ended a session from before the adapter. The device then began another in that store, on an Aedes without the adapter. Back on one with it, the device lost that session.

**Cause.** Neither session had a stamp, so nothing told them apart.

**Fix.** The first is stamped when its broker joins, and the row says so. A session that has no stamp after that is a later one, whose owner is unknown.

**Cost.** One write to the store for each older session, once.

**What no fix can do.** If a store cannot be listed, its first session gets no stamp before the device comes. A history in which the device replaced it without the adapter, and one in which it did not, then leave the same store and tables. So it cannot be resumed, and the device is told so. Until 0.9.0 its messages were destroyed too. They are now set aside.

**Test.** `SessionsTest.aLaterSessionThatBeganWithoutTwinlogOutlivesTheEndOfItsPredecessor`; `SessionOwnersTest` on Artemis; `adapters/test/older-sessions.test.js`.
