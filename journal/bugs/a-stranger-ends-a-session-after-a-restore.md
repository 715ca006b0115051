# After a restore, another user could end a session that is younger than the backup

**Found by** an independent test of the brokers.

**How it showed.** A session with three messages began on Artemis after the backup. After the restore, another user's clean start on another broker was let in, and ended it.

**Cause.** `SessionAudit` listed the session again with no user, so `Sessions.checking` admitted anybody. And a clean start ended every older session, whoever's it was.

**Fix.** The audit takes the owner from the session's stamp, and the row then keeps other users out. It also lets that owner in if the restored row names somebody else.
Before a session is listed, or if its store cannot list it, nothing can know that its ID is taken. So the row keeps each user's last clean start (`CleanStarts`), which ends only that user's stamped sessions unless the user is entitled to the ID.

**Cost.** One column in `mqtt_sessions`, a SHA-256 of the user's name in each admission, and a read of the store for each ID that Aedes lists.

**Test.** "but not another user's, after a restore" and "but not another user's that its broker cannot list, after a restore" in `adapters/test/stored-sessions.test.js`; `SessionRuleTest`.
