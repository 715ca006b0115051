# One member's end destroys a shared subscription

**Found by** an independent test of Artemis.

**How it showed.** Two members were away. One lost the topic, or made a clean start elsewhere, and returned. The other got none of 8 acknowledged messages.

**Cause.** Artemis deletes a group's queue when a member leaves and no other is connected. It does not count stored sessions.

**Fix.** The plugin stops the deletion while another stored session has the queue.

**Cost.** Artemis logs each such refusal as an error.

**Test.** `StoredSessionsTest.aGroupsQueueLastsUntilItsLastStoredMemberEnds`.
