# A busy node ended an HTTP watch as if it were cut off

- **Found by** running `HttpLimitsTest.watchersThatStopReadingHoldUpNobody` on crowded cores, where it failed 3 times in 10. 0.7.0 has the same rule.
- **How it showed.** Beside 128 stalled watchers and transactions of 10 MB, a healthy watcher got `error`: "no node that is in touch with a lock manager can be reached". No node had lost touch. Nothing was missed, since the line says where to resume.
- **Cause.** A stream ended once its watch had had no node for 5 s. The node's own client takes a watch away from any node that leaves a ping unanswered for 100 ms, so where all are that slow it has none for most of the time. The moves were read from the code, and not traced.
- **Fix.** Those 5 s count only while the stream's own node hears no leader. One that does goes on looking for a minute, since its reader would find nothing better.
- **Cost.** A watch that no node serves for another reason, while its own node is in touch, is told so after a minute and not after 5 s. It gets no `progress` meanwhile.
- **Test.** `HttpClusterTest.aWatchThatFindsEveryNodeSlowEndsOnlyOnceItsOwnIsOutOfTouch`.
