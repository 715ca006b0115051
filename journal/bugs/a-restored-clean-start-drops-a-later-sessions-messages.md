# A restored clean start dropped a later session's messages, on a broker without stamps

**How it showed.** By reading. The backup has a mark for the broker. The device then returns and begins a new session. After the restore, the mark is back, and the broker is told to discard that session with its messages.

**Cause.** The mark was taken to mean whatever session is there.

**Fix.** A mark from before a restore also makes the session outdated, so the broker sets its messages aside.

**Cost.** It does that for a session that had really ended, too.

**What no fix can do.** The restored tables and the request are the same whether the device returned after the backup or not. Only a stamp tells the two apart. So the session cannot be resumed, and the device is told so.

**Test.** `SessionsTest.aBrokerWithoutStampsSetsAsideWhatARestoredCleanStartMayNotHaveEnded`.
