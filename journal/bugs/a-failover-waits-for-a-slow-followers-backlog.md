# A failover waits for a slow follower's backlog

**Open.** Found by [an independent test](../passes-0.9.md#leads) of the pauses for the last spare. 0.8.0 has it too.

- **How it shows.** Two of five seats took 28% of what the others did. A kill of the lock manager stopped commits for 21.6 s. The status says beforehand that no node may go down.
- **Cause.** The next majority needs one of the slow two, and that must first take all that it has missed. Nine seconds at 28% leave 23 s of its link. The log is held for it only while calls queue, and only if it has a quarter of the speed, so a load that the majority can carry leaves it ever further behind.
  In the simulator, 4 s of such a load stopped commits for 16 s after the kill.
- **Considered.** Holding the log whenever the last spare is behind. Then two slow machines would slow all callers, which `FlowTest.aSlowMinorityCostsTheCallersNothing` rules out. A commit without the slow follower has no majority.
- **Test.** `FlowTest.aFailoverIsQuickThoughItNeedsASlowFollower` is expected to fail.
