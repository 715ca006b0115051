# A saturated lock manager handed over for packet loss that was not there

- **Found by** the fault runner, on machines with too few cores.
- **How it showed.** Leaders handed over ten times for "its network loses packets". Nine nodes on eight cores, offered 100,000 transactions a second with no loss, showed up to about 30 stalls in 6.4 s. Six can count as loss.
- **Cause.** A follower tells how long the probe can have waited for its loop, and the rest of the round trip is blamed on the network. It told too little in two ways.
  It forgot an absence in the first half of a pass if the second half took over 5 ms. And it gave the figure before it sent the answer, although the thread can lose its processor in between.
- **Fix.** Both halves count (`LoopWatch.awayNanos`). If sending took long, a second answer corrects the first, and a leader of 0.4.0 ignores that one.
  Absences no longer add up without end on a loop that is always busy, which had hidden real delays.
- **Test.** `ProbesTest`. All three of its cases fail without the fix.
- **Cost.** None was seen.
- **Rejected.** Ignoring stalls that hit many followers at once: the false ones came one follower at a time. Ignoring loss while the leader is busy would keep the lead on a lossy machine during a wave.
