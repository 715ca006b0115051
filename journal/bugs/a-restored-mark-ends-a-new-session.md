# A restore discarded a session that began after the backup

**How it showed.** With real agents and Aedes, a device stored a session, and made a clean start on another broker. A backup was taken. The device returned and began a new session, and a message of QoS 1 was queued for it. After a restore it found no session, and the message was gone. A device that had made no clean start kept both.

**Cause.** The backup had the mark that tells a broker to discard its session. The broker had obeyed it since, and obeyed it again.

**Fix.** Each row of `mqtt_sessions` names the cluster that wrote it. A mark of another cluster only says that the broker may have a session, which the next clean start ends.

That let an ended session be resumed after a restore, until [marks and sessions got versions](a-mark-ends-a-later-session.md). Restored marks now [stay](a-restore-revives-an-unstamped-session.md), and the stamp decides.

**Test.** "but not the next session, if a restore brings its mark back" in `adapters/test/stored-sessions.test.js`.
