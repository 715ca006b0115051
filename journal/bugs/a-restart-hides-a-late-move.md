# A restart made Artemis forget that it had been out of touch

**Fixed** before any release had it.

**How it showed.** A broker that was cut off from Twinlog was restarted. A device that had moved meanwhile returned, and got all that had been queued up to the restart, though it might have unsubscribed before.

**Cause.** A move that is found at a start counted from the first message of that run.

**Fix.** Once Twinlog has been silent for 1.5 s, `VersionProbe` writes the place of its last answer to the journal. Such a move then counts from there.

**Cost.** Two writes to the journal for each silence.

**Test.** `RetiredQueuesTest.whatCameOutOfTouchWithTwinlogIsSetAsideAfterARestartToo`.
