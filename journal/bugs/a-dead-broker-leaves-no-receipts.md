# A message of QoS 2 arrives twice if its broker dies

**Found by** a review of the known limits.

**How it shows.** A device repeats a message at another broker. The one that published it, or the one that inherited its receipt, has died or lost its lease.

**Why it is open.** Only the first broker knows whether it published the message. An inherited receipt could stay on disk if its PUBCOMP waited for a commit, which was not built. See [the arguments](../no-fix-arguments-agent.md).

**Test.** `SessionsTest.aRepeatIsKnownThoughTheBrokerThatPublishedItHasDied` and the one after it, each of which is expected to fail.
