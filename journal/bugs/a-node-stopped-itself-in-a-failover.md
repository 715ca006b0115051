# A node stopped itself during a failover

- **How it showed.** Once, in `ClientFaultsTest`, on abd8c4aa. After the lock manager had been frozen and resumed, a node had exited with an exception from below `Cluster.poll`. Every answer was right.
  The launcher quoted only the last lines of the log, so the exception was lost. It now quotes every stack trace.
- **Tried.** About 300 freezes and 100 alternating kills and freezes on an idle machine did not repeat it. Nor did 330 seeds with clocks that jumped at random readings.
  Five copies of the test on eight crowded cores repeated it within 15 runs.
- **Cause.** The node that stopped was the frozen one. A lock manager that has been slow for three seconds judges its own health, and `Checkup` listed the answering followers anew, by the clock, at each step.
  Frozen between two steps, it first found two followers and then none, and asked for the least of their delays. Release 0.5.0 has the same code.
- **Wrong guesses.** That the node was a follower, and that the cause was new.
- **Fix.** The followers are listed once for each judgement. It costs nothing.
- **Test.** `SickMachineTest.aLeaderSurvivesAFreezeAtEveryStepOfItsJudgement`. Seeds pause a node only between passes, which is why they missed it.
