# A mark ended a later session that no adapter had seen

**How it showed.** Three Aedes shared a store, and two had the adapter. A device made a clean start on one of the two, and then stored a session on the third. Back on a broker with the adapter, it lost that session.

**Cause.** The clean start marked the other broker of the same store. A mark has no time, so it ended whatever was stored when the device returned.

**Fix.** A clean start marks no broker that shares its store. For the marks of other stores, the row says whether the marked session had a [stamp](a-mark-ends-a-later-session.md) inside it. A session there without one began later, and is kept.

**What cannot be told.** An Aedes without the adapter may resume the ended session itself, or replace one that never had a stamp. Either can leave the store exactly as it was, so the session [still counts as ended](an-unstamped-successor-counts-as-ended.md).

**Cost.** One column.

**Test.** "but not the next session, if a broker of its store has no adapter yet" and "but not the next session, if that began without the adapter" in `adapters/test/stored-sessions.test.js`. The second used to resume the old session without the adapter, and now begins a new one.
