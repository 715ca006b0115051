# During an upgrade, an adapter of 0.7.0 destroyed a returning device's messages

**Found by** an independent test of Aedes and the agent.

**How it showed.** The agents were new and the adapters were not. A device with three acknowledged messages at one Aedes visited another and came back. It got none, and nothing was logged.

**Cause.** That adapter reads only the field `stale` of a verdict, and then discards the session. The agent set it for an outdated session too.

**Fix.** `stale` means that a clean start has ended the session. The old adapter resumes an outdated one, as it did with its own agent.

**Cost.** None.

**Test.** `AgentTest.anAdapterThatKnowsNoFatesIsNotToldToDestroyAnOutdatedSession`.
