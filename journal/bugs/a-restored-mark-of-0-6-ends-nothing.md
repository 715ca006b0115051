# After a restore, a session that release 0.6 had ended can be resumed

**Found by** a review of the known limits.

**How it shows.** The backup has a clean start from 0.6, and the device has not been back to the marked broker since. After the restore it resumes the ended session there.

**Why it is open.** That mark has no time, so it cannot tell that session from a later one. Counting either as outdated would do, and was not built. See [the arguments](../no-fix-arguments-agent.md).

**Test.** `SessionsTest.aSessionThatRelease06HadEndedIsNotResumedAfterARestore`, which is expected to fail.
