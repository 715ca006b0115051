# A busy node ended an HTTP watch as if it were cut off

- **Found by** running `HttpLimitsTest.watchersThatStopReadingHoldUpNobody` on crowded cores, where it failed 3 times in 10. 0.7.0 has the same rule.
- **How it showed.** Beside 128 stalled watchers and transactions of 10 MB, a healthy watcher got `error`: "no node that is in touch with a lock manager can be reached". No node had lost touch. Nothing was missed, since the line says where to resume.
- **Cause.** A stream ended once its watch had had no node for 5 s. The node's own client takes a watch away from any node that leaves a ping unanswered for 100 ms, so where all are that slow it has none for most of the time. The moves were read from the code, and not traced.
- **First fix, undone.** The stream looked for a minute while its own node heard a leader. That left the moves as they were, and a watch that no node served was silent for that minute.
- **Fix.** A watch leaves a silent node only once the next choice has answered since the silence began. The limit is 5 s again, counted in checks, so that a pause of the stream's own process does not use it up.
- **Cost.** A move off a frozen node takes one more round trip and tick, about 25 ms. If every node is silent, `isFollowing()` stays true for up to 1.5 s, as it does for a watch on a named node.
- **Tests.** The client's `WatchTest.aWatchStaysOnASilentNodeUntilAnotherHasAnswered`, and `HttpClusterTest.aWatchThatNoNodeServesEndsAfterFiveSecondsOfSearch`.
