# A mark ended a later session that no adapter had seen

**How it showed.** Three Aedes shared a store, and two had the adapter. A device made a clean start on one of the two, and then stored a session on the third. Back on a broker with the adapter, it lost that session.

**Cause.** The clean start marked the other broker of the same store. A mark has no time, so it ended whatever was stored when the device returned.

**Fix.** A clean start discards the session at once, and takes out the marks of the brokers that share its store.

**Cost.** Such a clean start waits for a second disk commit. On a shared store that is every clean start, until `storedClients` has listed its older sessions. This was not timed.

**Still open.** A clean start on a broker with another store still leaves such a mark, as the case marked `todo` shows. By reading, disks that go back to snapshots bring old marks back under the same cluster ID. Both need [the exact option](a-restored-mark-ends-a-new-session.md).

**Test.** "but not the next session, if a broker of its store has no adapter yet" in `adapters/test/stored-sessions.test.js`.
