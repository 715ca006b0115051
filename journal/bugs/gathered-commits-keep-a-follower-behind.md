# A follower that gathered its commits never caught up

**Found by** seed 474162000003955 of 4aa6a686, in which a change of seats never ended.

**Cause.** A follower writes small commits to its tables once a heartbeat. If they did not fit into one write, the rest waited for another heartbeat, so it applied only ten writes' worth a second.

**Fix.** It waits only after a write that took all that was committed (`DiskMember.poll`).

**Cost.** None.

**Test.** `GatheredCommitsTest`.
