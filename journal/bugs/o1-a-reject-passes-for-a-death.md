# A node that waited to stop took a firewall's reject for a death

- **Found by** a review.
- **How it showed.** In the simulator, with one of three nodes dead, the waiting node went as soon as its connections to the live one were rejected. Two nodes that were told to stop also went at once, with the third running behind a firewall.
- **Cause.** `StopGuard` counted a seat that refused connections as gone.
- **Fix.** A voter is gone only if some node's [lifeline](../deaths.md) proved its death, or it said that it was stopping. The one other use of a refusal, in `BootCheck`, only shortens a wait that ends after one silence anyway.
- **Test.** `PlannedStopTest.aFirewallThatRejectsConnectionsIsNoReasonToGo` and `aSeatBehindAFirewallThatRejectsConnectionsMayBeRunning`
- **Cost.** Where no lifeline works, as behind a proxy, a killed node counts as silent. Stopping the others then takes a minute, or a second signal if they are no majority.
