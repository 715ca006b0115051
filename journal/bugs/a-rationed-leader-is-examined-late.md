# A lock manager on a rationed processor can be examined late

**Open.**

**Found by** seed 21 of `SickMachineTest.theLeadLeavesAMachineWithAFifthOfAProcessor`, one of about 30.

**How it shows.** The lock manager runs for 20 ms in every 100, and still leads after 5 s. Its examination, which takes 3.2 s, began only after 1.9 s.

**Cause.** An examination needs two late rounds of probes within `--silence-ms`. Rounds are 75 to 125 ms apart, so they keep partly in step with that period, and most are on time.

**Tried.** Rounds 50 to 150 ms apart, either always or only after a late one. Each changed the order of events in other simulated tests. With the second, `CollapseTest` failed of [another bug](cold-reads-fall-short-of-their-peak.md). Neither was measured over many seeds.

**Test.** `SickMachineTest.suchAMachineIsAlwaysExaminedWithinASecond`, which is expected to fail. It checks the cause, since the longer delay is too rare for a quick test.
