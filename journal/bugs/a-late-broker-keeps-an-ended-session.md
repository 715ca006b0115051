# A clustered Artemis that is cut off from Twinlog keeps an ended session

**Open.** Found by a review.

**How it shows.** While it still reaches its peers, the ended session's queue takes some of the new session's messages, or passes on its own.

**Cause.** The clean start is answered after 1.3 s, whether or not the old session has gone.

**Why it is open.** Waiting with no limit would lock a device out for as long as its old broker is down. A fix must take the remote queue out of each peer's routing, and refuse what that queue redistributes, which names no source.

**Test.** `StoredSessionsTest.aCleanStartIsAnsweredOnlyOnceTheEndedSessionIsOutOfReach`, which is expected to fail.
