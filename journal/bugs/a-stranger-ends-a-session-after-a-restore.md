# After a restore, another user can end a session that is younger than the backup

**Open.** Found by an independent test of the brokers.

**How it shows.** A session with three messages began on Artemis after the backup. After the restore, another user's clean start on another broker was let in, and ended it.

**Cause.** `SessionAudit` lists the session again with no user, so `Sessions.checking` admits anybody. `SessionClaim.judge` does not look at the owner of a stale session.

**Tried.** Nothing was built. A stamp has only a fingerprint of its user. The row could keep that of the clean start's user beside `endedAt`, so that `Holders.ends` spares other users' sessions. That must not revive a session which an earlier clean start ended.

**Test.** "but not another user's, after a restore" in `adapters/test/stored-sessions.test.js`, which is expected to fail.
