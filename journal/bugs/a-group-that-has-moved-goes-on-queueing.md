# A group whose members had all moved went on queueing

**Fixed** before any release had it.

**How it showed.** Two members of a `$share` group moved from one Artemis to another. The old queue went on taking messages, and the first member to return would have got them all.

**Cause.** Each outdated session counted as a reason to keep the queue open for the other.

**Fix.** `RetiredQueues` keeps the IDs of the outdated sessions, and only the others keep a queue open. Any stored member keeps the backlog, whatever another does on its return.

**Cost.** An entry in memory for each outdated session. A start finds them again in their rows.

**Test.** `RetiredQueuesTest.aGroupWhoseMembersHaveAllMovedKeepsOnlyItsBacklog`.
