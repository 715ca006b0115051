# A starved lock manager keeps the lead (open)

- **Found by** the fault runner's scenario `starved`.
- **How it showed.** The lock manager ran for 10 ms in every 50, and led for all 30 s. The simulator shows it in 22 of 24 seeds, with no earlier hand-over.
- **Cause.** Not known.
- **Fix.** None was tried.
- **Test.** `SickMachineTest.theLeadLeavesAMachineWithAFifthOfAProcessor`, which is expected to fail.
