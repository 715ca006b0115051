# A lost session keeps its ID from other users if its broker cannot say that it is gone

**Open.** Found by a review of [the fix for lost sessions](a-lost-unstamped-session-keeps-its-id.md).

**How it shows.** Other users are refused the ID until its own user, or an entitled one, makes a clean start. That takes an adapter that uses `admit` and sends no `auditAll`, or an unstamped session in an Aedes store on MongoDB that is older than the adapter.

**Why it is open.** The agent hears the same from such a broker whether it has the session or has lost it. Letting another user in would end a session that is still there, since that has no stamp.

**Test.** "and so does one whose broker says nothing" in `adapters/test/stored-sessions.test.js`, which is expected to fail.
