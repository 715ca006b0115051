# A starved lock manager kept the lead

- **Found by** the fault runner's scenario `starved`.
- **How it showed.** The lock manager ran for 10 ms in every 50, and led for all 30 s. The simulator showed it in 22 of 24 seeds, with no earlier hand-over.
- **Cause.** A loop's lateness was that of its rounds of probes, and each round was due 37.5 to 50 ms after the last had been sent. A round is sent only while the node runs,
  so the next fell due just before it ran again. A loop that was away for 40 ms at a time thus seemed at most 12.5 ms late, and only more than 10 ms counts as sick.
- **Fix.** `LoopWatch` measures at random moments, each counted from the moment before and not from a pass. That machine now shows 19 to 28 ms. The pause between probes outside an examination is uneven too.
- **Test.** `SickMachineTest.theLeadLeavesAMachineWithAFifthOfAProcessor`, which now allows 5 s instead of 30, and also has a period of 100 ms. Both passed on 24 seeds of 24.
  When all machines are rationed, the lead stays.
- **Cost.** Fifty more wake-ups a second during an examination.
