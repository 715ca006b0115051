# A subscriber that was refused delayed its queue's replacement

**Found by** a review.

**How it showed.** A user was refused the copy of its deleted subscription, whose name had passed to another user. The broker did not replace the copy until that session ended.

**Cause.** Artemis leaves a consumer on its queue if a plugin refuses it after it was made.

**Fix.** The plugin closes it.

**Cost.** None.

**Test.** `SharedQueuesTest.theSubscriberOfAnOldCopyOverrulesNoOtherUser`.
