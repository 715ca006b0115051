# Hosts that all stall passed the lead around

**Partly fixed.**

- **Found by** [the runs at full size](../failures-at-full-size.md), on virtual machines whose hosts took up to half of their time.
- **How it showed.** The lock manager handed over six times in one run, because "its network stalls or loses packets". Each successor's host was as bad.
- **Cause.** Those runs did not log the measures, so this is from the simulator, where each host holds its packets for 150 ms about every 8 s. The leader compared its last few seconds with the followers' last few. Sooner or later it has two or four stalls in a spell in which most of them have none. The load has no part in that.
- **Fix.** The leader remembers which followers had stalls of their own in the last minute, and the worst that each reported among the others. If nearly all have both, the quick rule for zones is off, and its loss must be four times their worst.
- **Considered.** Judging by the load does not work: on those machines the loop was as busy at 60,000 a second as flat out. Either memory alone is wrong. A leader's own lossy link stalls each connection by itself, and one faltering zone makes all the others report stalls.
- **Cost.** Where all hosts stall, a zone that really falters keeps the lead for about 6 s, and not 2.
- **What is left.** A leader knows too little in its first half minute, so the lead may still move then. A host that is worse only under the leader's load is [still taken for sick](../sick-machines.md). The fix has not been run on such machines.
  It does not touch elections on starved nodes. On a crowded machine, one heavy caller still changed the lock manager twice in one run and once in another, against never with light calls, and never in one run before the fix.
- **Test.** `SickMachineTest.theLeadSoonSettlesOnHostsThatAllStallNowAndThen`. `itStaysOnThemFromTheStart` is expected to fail.
