# A session of 0.6.0 kept one queue with the group that has its name

**Found by** a review of [the fix for new subscriptions](a-members-own-subscription-shares-its-groups-queue.md).

**How it showed.** Artemis alone, or a plugin of 0.6.0, had stored the session `billing` on `jobs`, and a member of `$share/billing/jobs`. After the upgrade, each still got only part of the messages.

**Cause.** Only a new subscription got a reserved name.

**Fix.** At a broker's start, before it routes, `StoredQueueSplit` gives such a session a queue of its own with a copy of the backlog. The member may be the session itself, or another.

**Cost.** Every broker loads its sessions once more at its start, as a clustered one did.

**Test.** `StoredSessionsTest.aStoredSessionThatSharesAQueueWithAGroupGetsItsOwnAtTheStart`.
