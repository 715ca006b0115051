# mayLoseOne ignored a cut between followers

- **Found by** an independent test of the commands.
- **How it showed.** With the followers cut off from each other, the lock manager said that a node could go down. Its restart stopped all commits.
- **Cause.** The status and the guard of a stop counted only whom this node hears.
- **Fix.** Both ask `Survivors` whether some remaining seat and a majority hear each other, by their own reports.
- **Test.** `PlannedStopTest.theOnlyLinkBetweenTheOthersIsNotSpare`
- **Cost.** Nothing.
