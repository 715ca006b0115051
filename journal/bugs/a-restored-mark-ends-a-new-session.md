# A restore discarded a session that began after the backup

**How it showed.** With real agents and Aedes, a device stored a session, and made a clean start on another broker. A backup was taken. The device returned and began a new session, and a message of QoS 1 was queued for it. After a restore it found no session, and the message was gone. A device that had made no clean start kept both.

**Cause.** The backup had the mark that tells a broker to discard its session. The broker had obeyed it since, and obeyed it again.

**Fix.** Each row of `mqtt_sessions` names the cluster that wrote it. A mark of another cluster only says that the broker may have a session, which the next clean start ends.

**Cost.** A session that was ended before the restore, and that its broker still has, can be resumed. That was already so for clean starts after the backup.
The table cannot tell the two kinds of mark apart. An old session that returns can be ended again, and discarded messages cannot be had back.

**The exact option was not built.** A mark could carry its version, and each stored session the version at which it began. Neither Aedes nor Artemis has a field for that, so each would need a record of its own beside every session.

**Test.** "but not the next session, if a restore brings its mark back" in `adapters/test/stored-sessions.test.js`.
