# A lock manager on a rationed processor could be examined late

**Found by** seed 21 of `SickMachineTest.theLeadLeavesAMachineWithAFifthOfAProcessor`, one of about 30.

**How it showed.** The lock manager ran for 20 ms in every 100, and still led after 5 s. Its examination, which takes 3.2 s, began only after 1.9 s.

**Cause.** An examination needed two late rounds of probes within `--silence-ms`. Rounds were 75 to 125 ms apart, so they kept partly in step with that period, and most were on time.

**Fix.** A lock manager with calls now watches its loop at random moments all the time, and not only in an examination. One begins when a third of those moments are 10 ms late.

**Tried before.** Rounds 50 to 150 ms apart, either always or only after a late one. Neither was measured over many seeds.

**Cost.** Up to 250 more wake-ups a second, on a lock manager whose load does not wake it that often.

**Test.** `SickMachineTest.suchAMachineIsAlwaysExaminedWithinASecond`, over 150 seeds.
