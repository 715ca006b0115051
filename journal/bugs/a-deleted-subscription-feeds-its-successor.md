# A new durable subscription gets a deleted one's backlog

**Open.** Found by an independent test of the fixes to shared queues.

**How it shows.** A subscription is deleted and made again on one broker. It gets messages from before the deletion, and from the time between.

**Cause.** Another broker keeps its copy while that holds a message, takes it for the new queue, and [passes its messages on](a-copy-strands-a-subscribers-messages.md). That fix stays, since without it a subscriber misses acknowledged messages.

**Options.** Stop routing to a deleted copy, and pass on only what came after the new declaration. This has not been tried.

**Test.** None yet. It was shown on two clustered brokers.
