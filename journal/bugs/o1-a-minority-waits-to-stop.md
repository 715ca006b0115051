# The manual promised that a minority of the nodes would stop

- **Found by** an independent test of the commands.
- **How it showed.** With two of three machines dark, the third still ran 130 s after SIGTERM. The manual and its log said that all go once every running node is told to.
- **Cause.** That node sees what it would see if it were only cut off, with one other seat dead. Its stop would then lose the memory tables, which come back when the cut ends.
- **Fix.** The wait stays, since no rule can tell the two apart. The log line and the manual now say that a minority needs a second signal.
- **Test.** None for the wording. `PlannedStopTest.aFirewallThatRejectsConnectionsIsNoReasonToGo` plays the case in which going loses the tables.
- **Cost.** None.
