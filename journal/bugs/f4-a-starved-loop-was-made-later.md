# The test of a starved loop had been made easier

- **Found by** a review of tests that had been loosened. `SickMachineTest` let a starved loop wake up to 80 ms late, because with 40 the lead once took 6 s to move.
- **Cause.** Lateness was measured on few rounds, which [kept step with the loop](f8-a-starved-lock-manager-keeps-the-lead.md).
- **Fix.** The same. Such a loop now shows about 11 ms, and the test has 40 again. A follower must now be under 5 ms late to succeed a sick leader, where 10 let that loop pass in 2 seeds of 100.
- **Test.** `SickMachineTest.theLeadLeavesASickMachine` passed with it on 100 seeds of 100 with three seats, and on 24 of 24 with nine.
- **Also.** With three seats and 5% loss, the lead took over 5 s to move in 10 seeds of 100, since two followers give few probes to lose. A leader with work now sends at least 80 probes a second in all.
  Three seats also probe twice as often during an examination. That leaves 1 seed in 400. The test of full links has had its first load of 64 calls again since fb07b2e7.
