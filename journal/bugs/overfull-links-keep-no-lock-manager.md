# Links that clients overfill keep no lock manager

**Partly fixed.** A queue that fills no longer causes elections, detours or a hand-over, and no longer stops a log. The end says what is left.

**Found by** `twinlog faults all-narrow --tls --nodes 5 --rate 500 --recorded-rate 100 --devices 5000 --users 1000 --seed 245563618699089`.

**How it showed.** Every link is narrowed to 1 Mbit/s, which is far less than the load needs. Within a second another node led the disk log, and there were six more elections in 10 s. No answer was wrong.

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

## What filled the link

The first guess was the clients' answers and watches, which called for a limit on all that a node sends them. `ss -ti` on the lock manager, every 2 s, showed that to be wrong.

| of its 125 KB a second | before the two fixes below | after |
| --- | --- | --- |
| Clients' own connections | 3 to 18 KB | 3 to 17 KB |
| Connections from other nodes | 92 to 139 of them, taking 31 to 69 KB | 14 to 33, taking up to 9 KB |
| Its connections to other nodes | 8 to 51 KB | 17 to 114 KB |

**Detours.** A client took a ping that was 100 ms late for a cut, and opened a [detour](../detours.md) every 400 ms. Each cost the lock manager a TLS handshake and the schema, about 6 KB, on the same full link.
Now a connection's silence counts only beyond four times the delay that its last answers had over 100 ms, and at most 3 s more. A detour that has no welcome yet is closed once the direct way answers.
The cost is that a client which has just had late answers finds a real cut up to 3 s later.

**A hand-over to an equally narrow link.** It came 4 s after the narrowing, in both runs. A load of under 160 KB a second brought no trial of the followers' links, and a shaped link lets the first 128 KB of a trial pass at once.
Now a trial sends that much on top and does not count it, and a light load has one too if answers take over 400 ms. A link that allows a larger burst still looks wider than it is.

**Tests.** `DetourTest.aLockManagerThatAnswersLateIsSparedTheHandshakesOfDetours`, `SickMachineTest.aBurstThatIdleLinksLetPassDoesNotMoveItEither` and `aLongQueueUnderALightLoadMovesTheLeadOnlyToAWiderLink`. Each has a case that fails without its fix.

Five nodes on a busy machine, one run for each row. The two fixes were not tried apart.

| `all-narrow` | result |
| --- | --- |
| 500 a second with TLS, before | Failed, with 4 lock managers in 80 s. The memory log stood for 31 s. A second run had 8 in 130 s |
| The same, after | The lead stayed for the 43 s that were run. Each log stood for up to 13 s |
| 500 a second without TLS, after | **Failed.** The lead stayed for all 180 s, but the disk log stood for 173 s and the memory log for 18 s. Four calls in five failed |
| 8,000 a second on 12 Mbit/s, after | Passed, with 2,873 commits a second and a longest gap of 204 ms. `narrow-link` and `detour` passed in the same run |

## Why a log stood still

`ss -ti` and `tc -s` on the lock manager showed 116 to 216 KB in each of its eight log connections, which is ten seconds of the link. The link's queue of 134 KB stayed full.
These links take packets of 64 KB. A connection with a backlog sends such packets, and they never found room, while the small ones of all others did. It got no receipt, and was given up after about 5 s.
The next connection began with the whole backlog as one append, of which a part is worth nothing. The memory log's backlog came from its least window of 64 KiB, and the disk log had no window at all. Probes took two fifths of the link.

| fix | where |
| --- | --- |
| Once a commit takes over 200 ms, the least window is what the links carried in that time, down to 2 KiB. It doubles every 800 ms after the last slow commit, and is back at once when 256 KiB have passed quickly. Entries are cut at half of it | `FlowControl` |
| While the memory log finds the links clogged, the line for the disk log admits only what that log's own window holds | `DiskCommits` |
| A new leader that has just seen a long queue begins with the least window | `Timeouts` |
| After a loss that followed a long wait, a follower is sent 4 KiB, and then twice as much in each round trip | `FollowerPipeline` |
| A path of over 200 ms gets one probe in that time, and no large ones | `Probes` |
| A clogged leader has its followers' links tried before it hands over | `SlowLeaderDetector` |

**What failed.**

| try | what happened |
| --- | --- |
| The line for the disk log held four of the memory log's windows | It passed on real nodes. But on a wide path of 300 ms it let through about 20 small commits a second, since the window did not follow the disk's load |
| A shorter queue, with the old rule for trials | Answers took under 400 ms, so there was no trial, and the lead moved to an equally narrow link |
| Any slow commit with little ahead of it counted as a longer path | It had waited behind the other log, so the windows and the queue grew again, to 4.6 s in the simulator |
| The line opened when no commit had been slow for 2 s | It opened while the first large batch was still on its way. The queue reached 12 s |
| The line stayed narrow for as long as the disk log was slow | With slow disks under a heavy load, one stall of the followers kept it narrow, and 616 of 8,500 calls were late. A review found that, and `slowDisksAndAStallUnderAHeavyLoadDoNotPassForNarrowLinks` shows it |

A window for each follower that follows the delay was rejected on paper. It cannot cut an entry of 64 KiB, and leaves the calls queued where no deadline drops them.

**Cost.** Under a light load, for up to 4 s after any commit of over 200 ms, a burst needs a few round trips to open the windows. On a path of 300 ms, 1,000 disk commits a second ran about 0.4 s later than with no limit, in the simulator.
A path that is that slow and also drops only full packets is no longer found by the large probes.

**Tests.** `NarrowLinksTest.bothLogsTogetherKeepTheQueueOfAnOverfullLinkShort` and `aLongWideLinkStillCarriesAllCalls`, and `DeliveryTest.whatWasLostAfterALongWaitIsSentAgainALittleAtATime`.
The simulator's links still drop nothing, so the first measures the queue that a real link would have to hold. It peaks at about a second for a load of disk commits, and at less for the others.

## What is left

- **`all-narrow` on 1 Mbit/s does not pass reliably.** These runs were of five nodes at 500 a second without TLS, on a busy machine. No answer was wrong in any.

  | code | result |
  | --- | --- |
  | Before, two runs | The logs stood for up to 22 and 15 s. Neither had ended when it was stopped |
  | Before the last change to the line for the disk log, one run | Passed. A log stood for up to 3.7 s, and 237 commits a second passed |
  | Final, three runs | **Failed.** In one, three calls missed their 30 s, and a log stood for up to 2 s. In two the lead was lost as the links were narrowed, and nothing committed for 3.6 and 4.6 s |

  Five later pairs of runs set 44490582's parent beside d9e6911e, on the same eight cores at a load of 63 to 151. Each was stopped 80 or 110 s after its start. **That commit did not make it worse.**

  | code | result | longest stand of a log, s | runs that lost the lead while narrow |
  | --- | --- | --- | --- |
  | Before | None had ended | 18, 16, 16, 13, 14 | 1 |
  | After | Two passed, one failed with 282 late calls, and two had not ended | 3.0, 1.4, 2.7, 2.8, 1.0 | 0 |

- **A load that fills all links at once can cost elections.** The windows shrink only after the first slow commit, and by then the queue is full. In both of those runs the leader gave up its majority 0.9 s after the narrowing. `NarrowLinksTest.aLoadThatFillsAllLinksAtOnceCausesNoElection` is expected to fail.
- **The first stall of all links that lasts over 0.6 s ends the registration.** For that long it cannot be told from a cut between the lock manager and the other nodes, in which its clients must be sent away soon.
  `FalteringZoneTest.soItDoesWhenTheyStallForLongerThanALeaderMayBeSilent` is expected to fail.
