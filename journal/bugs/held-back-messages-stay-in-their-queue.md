# On Artemis, messages that permissions hold back stay in their queue

**Open.** Found by a review.

**How it shows.** A queue on `*.load` collects the messages of `$stats/load`, which its consumer may not take.

**Cause.** Artemis's wildcards match a leading `$`, and the plugin can only skip a delivery.

**Why it is open.** Another consumer, or a later permission, may be entitled to the message. Dropping it would lose an acknowledged one.

**Test.** `ProtocolRulesTest.aMessageThatIsHeldBackLeavesItsQueue`, which is expected to fail.
