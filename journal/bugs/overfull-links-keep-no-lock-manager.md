# Links that clients overfill keep no lock manager

**Open in part.** A queue that fills no longer causes elections. What is left is at the end.

**Found by** `twinlog faults all-narrow --tls --nodes 5 --rate 500 --recorded-rate 100 --devices 5000 --users 1000 --seed 245563618699089`.
At 8,000 a second, where the links get 12 Mbit/s, one run passed before these fixes, and one failed after them.

**How it showed.** Every link is narrowed to 1 Mbit/s, which is several times less than the watchers, agents and backups alone need. Within a second another node led the disk log, and there were six more elections in 10 s. No answer was wrong.

**Cause.** The lock manager's link queues a second's worth within half a second, and then drops packets. Every wait was sized by what had been learnt a round trip or two earlier. Logging each node's probes showed four ways to lose the lead:

| what happened | fix |
| --- | --- |
| Followers knew of a slow leader only from gaps in all its messages. A queue stretches the gaps too little, and a loss stalls only one connection | Probes carry the sender's time, so a follower sees them arrive ever later (`QueueDelay`). It waits four times that delay longer |
| A follower fixed its deadline at the leader's last heartbeat, so what it learnt afterwards did not count | The deadline follows, as long as it has not passed |
| The leader's own wait for a majority allowed for one old round trip. Followers whose connection had lost a packet still counted as quick | It allows for four times the latest late answer from any follower, and for the majority's recent stalls |
| Connections were given up after 0.5 to 0.9 s, and their queued bytes went on filling the link | They get four times the probes' delay, and are reset |

**What failed.** With only the followers more patient, a leader that did step down left them waiting for up to 4.8 s, and under stalls of a second in every two nobody was elected in time. Its own pre-vote now tells them that it has.
At first that released them altogether. The old leader then stood first and won, so the lead never left a zone that could not hear. They now keep the plain silence.

**Cost.** A lock manager that freezes or is cut off while its link is queued is replaced up to 3.2 s later. On quick links nothing changes.

**Tests.** `NarrowLinksTest.aQueueThatFillsAtOnceAndThenOverflowsCausesNoElection`.

## What is left

- **The command above still fails.** In its last run nobody stood for 44 s. But the leader found its own network slow, and tried to hand over, since its followers' idle links look better. The memory log then committed nothing for 33 s, most calls failed, and at last the leader stepped down.
  The log's few connections share the link equally with dozens of the clients'. Nothing puts the log first, and that needs a limit on all that a node sends to clients. That run was before connections were reset, and before the leader allowed for stalls.
- **At 12 Mbit/s the leader handed over once, after 3 s,** and no call failed. The links' token buckets let 128 KB pass at once, which is half of such a trial of a follower's link or more, so the followers may look twice as wide as they are.
  That is a guess, and two runs on a busy machine cannot show whether the fixes made it likelier.
- **The first stall of all links that lasts over 0.6 s ends the registration.** For that long it cannot be told from a cut between the lock manager and the other nodes, in which its clients must be sent away soon.
  `FalteringZoneTest.soItDoesWhenTheyStallForLongerThanALeaderMayBeSilent` is expected to fail.
