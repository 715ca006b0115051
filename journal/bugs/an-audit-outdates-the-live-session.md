# An audit outdated the live session

**Found by** `FleetSeedsTest`, before any release had it.

**How it showed.** A device made a clean start while another broker had a session for its ID that was not its user's. A minute later the device reconnected to the same broker, and was told that it had no session.

**Cause.** The clean start marked the other broker, but could not end that session. Its audit took the mark back, and so the row had two holders and did not say where the device was last.

**Fix.** `Holders.afterFinding` adds such a broker as it does one that was never listed, which notes where the live session is.

**Cost.** None.

**Test.** `SessionRuleTest.aSessionThatACleanStartHasMarkedButNotEndedOutdatesNoLiveOne`.
