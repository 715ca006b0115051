# After a restore, a session that release 0.6 had ended could be resumed

**Fixed.** Found by a review of the known limits.

**How it showed.** The backup had a clean start from 0.6, and the device had not been back to the marked broker since. After the restore it resumed the ended session there.

**Cause.** That mark has no time, so it cannot tell that session from a later one. A restored row therefore counted its broker as a holder, and a sole holder as the device's home.

**Fix.** Such a row names a last broker that does not exist, so the session is outdated. A session with a stamp from after the backup still goes on.

**Cost.** A later session without a stamp is outdated too. Its device subscribes again, and its messages are kept.

**Test.** `SessionsTest.aSessionThatRelease06HadEndedIsNotResumedAfterARestore`.
