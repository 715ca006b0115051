# A session that replaces an unstamped one without the adapter counts as ended

**Open.** Found by a review.

**How it shows.** A clean start ends a session from before the adapter. The device then begins another in that store, on an Aedes without the adapter. Back on one with it, the device loses that session.

**Why no fix is possible.** Take two histories: in one the device never goes to that Aedes, and in the other it makes a clean start there and subscribes as before. While no adapter runs, nobody hears of that. Both leave the same store and the same tables, since Aedes notes no time in a session. The first must end the session, and the second must keep it.

**Test.** "but not the next session, if neither had a stamp" in `adapters/test/stored-sessions.test.js`, which is expected to fail.
