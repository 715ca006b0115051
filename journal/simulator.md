# The simulator, and whether it has teeth

## The problem

Most of the protocol's rules matter only when a fault lands between two particular messages. Real processes give few
such chances, and never the same one twice. The simulator has to give very many, replay each,
and be shown to notice when a rule is gone.

## Choices

- **The whole node and the real client, not a model.** Most of the defects below lay between two parts that each
  passed their own tests: the engine and the copy, the roster and the client, the log and the tables.
- **Bursts, not steady load.** A seed lasts about 6 simulated seconds, so that timeouts happen, and has about 185
  recorded transactions. Spread evenly, almost none would be in flight when a fault strikes. Steady load was not built.
- **The truth about resets comes from inside.** "Up" is defined by what a node knows, so the simulator reads it after
  every pass. Judging by when a node was seen ready, as a real run must, would excuse a reset in any quick rolling restart.
- **Schema changes are checked against a plain map**, replayed in version order, since every answer carries a version.
  That is simpler than a search for cycles, and exact. It gives up on a table after an answer that has no exact place.

A core runs about 850 seeds a minute, or 400 on a crowded machine. About 30% of that is the cluster layer's review and gossip.

## What it found

| Found by | Defect | Fix |
| --- | --- | --- |
| 1 seed in the first 1,300 | A lock manager gives a copy only once its tail commits. When the voter that needed the copy was also needed for the majority, both waited for ever. Three nodes, one behind, one crash: enough | b2cb5a4 |
| 1 in the next 2,600 | A client heard the list of seats only when it connected, and was lost once those seats were gone | b2cb5a4 |
| 6 in 16,000 | A stale read on a node that was behind said for good that a table did not exist | b28fd52 |
| 1 in 26,000 | A voter half way through a copy had applied more than a new leader knew to be committed. No source had come as far, and nothing could commit without that voter | 0a78a19 |
| 1 in 26,000 | New seats restarted before their tables were flushed. Their logs named them as voters, their roster did not, and they never looked for each other | 0a78a19 |
| 1 in 101,000 | An interactive transaction deleted an absent disk row and wrote memory rows, so it committed in memory alone, and was seen. A reset took its reply. The client reasoned that a disk commit leaves a record, found none, and ran the function again in the new epoch. It now reports `erased` whenever a memory table was written | 1d1a537 |
| 1 in the next 20,000 | A leader told a voter to fetch the disk tables, and died. The next leader's log reached back far enough, but the voter went on asking for tables newer than its own, which nobody could have without its vote. A failed fetch now goes back to the log | 70ad983 |
| 1 in the next 49,000 | A damaged disk failed again while its files were being set aside. The second fault was taken for old news, and the node waited for ever for its store. It now sets the store aside again | 6c7b7bc |
| 1 in the next 106,000 | A full disk refused a write to a store that was about to be set aside. The store was then replaced, but the node remembered the refusal and waited for a restart. A node now [recovers by itself](old-disks.md#a-disk-that-refused-a-write), and the simulator no longer restarts it | cf31179 |
| 1 in the next 110,000 | A founder told clients the cluster's id, and lost its disk before another seat had the charter. The seats founded again, and those clients refused them for good. The id is now told from the first epoch on | `Cluster.clusterId` |
| Another run, at bed66ca | Eight joiners copied from a lone lock manager with a window of 4 KB. Each part cost an entry, which pushed the other copies out of the window, for ever. A lock manager now gives one copy at a time | `MemorySource` |

Nine were stalls or lost clients, one a wrong error, and one a function that took effect twice. The doubled function came at the very
end of a run of 101,000 seeds, so defects as rare may well remain. Each has a
scripted test (`CatchUpTest`, `CommitRacesTest`, `ScenarioTest`, `DisksTest`) but the fourth, whose fix was checked by replaying its seed.

Failures that were the simulator's own:

- It corrupted a disk before any cluster existed. Such a disk cannot show that it never had a cluster, and rightly blocks founding.
- With a disk log of 340 bytes and checkpoints at 59 KB/s, no copy could keep up with the load. The load now thins out
  after 5 s of healing, so seeds do not show that a copy finishes under full load; that is left to real processes.
- It told the checker of only the first instant at which a majority was lost, and the checker wanted a later one.
- The last reads ran beside a bulk write that had filled a 10 KB budget, and were refused.

## The seeds of 0.3.0

At 5d8a1148, 2 of the 100,002 seeds from 7300000000000 failed, and none of 44,615 others. No seed gave a wrong answer or lost data.
That run was not repeated after the second fix below.

| Found by | Defect | Fix |
| --- | --- | --- |
| 1 in 1,243, at e91c864 | Seats went from three to one, and a power cut took the new roster from the last seat's tables. Its disk, now in doubt, waited for good for the removed seats | It asks no seat that a roster in its log has dropped (`Peers.seatsNotRemoved`) |
| Seed 7300000070272 | No follower was caught up, so the rack alone chose the source of a checkpoint. That was a removed seat which still ran, and was too far behind. The leader was never asked | The rack chooses only among caught-up followers. Otherwise the choice is random (`Peers.chooseSource`) |
| Seed 7300000004777 | The lock manager refused the last read 20 times as `overloaded`, with a budget of 4 KB for waiting calls | Fixed later: [locks outlived their deadline](checked-reads.md#locks-that-outlived-the-deadline), so the guess below was wrong |

`RemovedSeatsTest` has the first two, and failed without each fix. The cause of the third is not confirmed. Two reads of every row, from one session, were being
retried on that node, and the disk rows that a waiting call has fetched count against its session. One passed as soon as the other had given up, so they probably crowded each other out.

## Wrong guess: passing seeds meant something

The first version passed all but 5 of its first 3,900 seeds. Then 51 breakages were tried, one at a time in a scratch copy,
against seeds 0 to 399, and 19 went unnoticed, among them acknowledging a disk commit before its publish had committed.
The faults were rarely aimed: a leader seldom failed with work in flight, all clients stayed with a deposed leader so
nobody wrote behind its back, and no restart followed another closely.

So faults now start a burst of their own and follow one another; ambushes pick a few kinds of log line for each seed; there are
three plots (a doomed leader, a deposed leader, the fastest possible rolling restart); and leased writes hold locks.
Seeds then caught 7 of those 19 and lost one that they had caught by luck. Scripted tests were written for the rest.
Random faults still do not reach the millisecond in which seats are changing in one log and not yet in the other.

## Each rule, broken

Measured at a7e3494, where seeds 0 to 399 pass unchanged. "Seed" is the lowest of those that failed, and holds only for that commit.
Each scripted test named here failed with the breakage; where none is named, none was tried. Rows marked * were last measured at fa91daa or 58588e4.

| Rule, and how it was broken | Seed | Scripted test |
| --- | --- | --- |
| Votes consult the voter's configuration | none | `aNewVoterVotesBeforeItsOwnLogNamesIt` |
| Appends consult it | 1, no progress | |
| Voters are swapped in one step, with no joint consensus | 159, no reset after a lost majority | |
| A voter takes a copy though its log could join | 5, no progress | |
| A voter that is copying counts as down | none | `aVoterHalfWayThroughACopyStillCountsAsUp` |
| A reset does not end the registration | none | `aResetEndsTheRegistration` |
| Nor the leader's tenure | none | `aResetEndsTheTenureOfANodeThatStillLeadsBothLogs` |
| An epoch starts from a later disk position; from zero | 5; 5, no progress | |
| A reset leaves the outbox | 5, versions go back | |
| One report of "not up" counts for all time | 1, reset without cause | `oldNewsOfOneRestartIsNotAddedToTheNext` |
| Joiners do not count as up | none | `caughtUpJoinersCountAsUpBeforeTheMemoryGroupHasThem` |
| Nor does anyone that the roster names * | none | the same |
| Only the loss of the new seats resets; only of the old; a reset ignores the old | none | `whileSeatsChangeLosingEitherMajorityResets` |
| Locks are granted 5 ms before old commits are published | 1, a node throws | |
| Old commits are published later in the same pass | none | `aNewLockManagerPublishesBeforeItTakesTheClients…` |
| The disk state takes any registration | none | `onlyTheCurrentRegistrationCommitsOrSettles` |
| The memory state takes an older registration * | none | none: see below |
| One-shot writes ignore locks; shared locks; ranges | 0; 0, lost write; 4, order of versions | |
| They ignore the lock on a lease | 18, wrong leased rows | `anEndWaitsForATransactionThatWritesUnderTheLease` |
| Disk rows are read newer than what is published; older | 55, not serializable; 14, lost write | |
| A disk commit does not wait for the memory log's tail | 332, a watch disagrees | `theDiskKeepsNoEffectOfAReadThatAFailoverUndoes` |
| The outbox is emptied before the publish has committed | 85, a watch disagrees | |
| Locks go at the proposal; a committing transaction is wounded | 0; 0, wrong range | |
| A commit is acknowledged before its publish has committed | 85, a watch disagrees | `aMixedCommitThatWasNeverPublished…` |
| A closed lease takes writes | 0, write under an ended lease | |
| Its rows are deleted without a second look | 59, wrong leased rows | `aRowTakenOverWhileItsDeleteWaitsStays` |
| Or without locks * | none | the same |
| A failed condition is answered at once | 204, doubled effect | `aLockManagerThatCannotReachAMajority…` |
| A read is answered at once; so is a transaction that wrote nothing | 13; 13, wrong rows | |
| An idle lock manager reads without a round; tells a follower its position without one | 311, versions go back; none | `aLockManagerThatCannotReachAMajority…` |
| A function's exception is passed on at once * | none | `aFunctionsOwnExceptionWaitsUntilWhatItReadIsConfirmed` |
| A resent commit gets the current epoch | 10, phantom | |
| It is answered before its publish has committed | none | `askingAgainGetsNoAnswerSoonerThanAskingOnce` |
| An attach is answered before the log has it; an old connection's calls still run | 14, a node throws; 200, doubled effect | |
| A call whose record was dropped runs again | 99, doubled effect | `theOutcomeIsUnknownOnceItsRecordIsDropped` |
| An erased call is refused as not applied; runs again | 74; 74, a watch disagrees | |
| The disk log is not synced; an old disk passes | 1; 1, no progress | |
| There is never a reset; silence is evidence | 5, no progress; 10, reset without cause | |
| A schema change takes no table lock | 0, a dropped table is written | |
| A finished copy drops the acknowledged entries after it | none | `aCopyOlderThanAVotersLogLosesNothingThatItAcknowledged` |

**A catch by a seed does not last.** Between fa91daa and a7e3494 the workload and the faults changed, and the seeds lost five breakages.
Four had no scripted test named here, and got one: the two about what a reset ends, the disk state's check, and publishing later in the pass.
The one-step swap and the old connection's calls each rest on a late seed, so try them first after the next such change.

Two breakages cannot be reached by any seed:

- **The memory state's check of the registration** is moot here. Only a node that leads both logs proposes, it stops before
  it applies anyone else's entry, and Raft never puts an older leader's entry after a newer one's. It stays as a cheap guard.
- **Keeping acknowledged entries after a copy** matters only if the copy is older than the voter's own log. A voter copies
  only when its log cannot reach the leader's window, and the window's start is committed on a majority without it. That majority holds every
  committed entry that the voter does, so a node loses no write this way. The core alone can, and its test tells a voter to copy.

"A node that the reset names is up before it has heard so" is nearly moot too: the beacon that asks carries the roster, so
whoever answers has heard. Only the joiners' half of that rule is caught.

## The simulator as built in 0.4.0

### What a seed does

1. It picks 1, 3, 5 or 9 seats, up to 3 read replicas, racks, how the memory log is delivered, the speed of links and disks, and some kinds of fault. Most sizes
   are tiny (a window of 2 KB, a cache of 100 bytes), so that copies, checkpoints, misses and refusals are common.
2. Clients run the workload of the [fault runner](../docs/testing.md): one-shot and interactive transactions on both kinds of
   table, range and index reads, reads on followers and replicas, watches and leases. Another client creates, changes and drops
   tables and indexes while writing and counting, deadlocks with itself, and abandons transactions. One seed in eight also has brokers that use the
   registry, and that pause, die and close. Another has rows that expire and keyed requests.
3. Faults strike at random, and just after a node logs something. The clients' work comes in bursts around them.
4. In some seeds a bare majority must then commit, with the other nodes dead.
5. Everything heals, in some seeds every node loses power once more, and the run is judged.

| Part | Faults |
| --- | --- |
| Process | Killed; host without power, or back before its node; frozen; woken late; stopped with a hand-over; rolling restarts; clocks that jump or drift; full memory tables |
| Between nodes | Cuts in one or both directions, bridges, three-way splits; one lane blocked; a relay that fails half way through passing an entry on; closed connections; firewalls that reject; proxies, transparent ones too, and service routers that die; messages lost, repeated, or seconds late |
| A sick machine | All that it sends is delayed, resent or squeezed through a narrow link, or it wakes late, for long enough that a leader leaves |
| Disk | Slow, hung, full, empty, corrupt; an old copy put back. A crash, or reopening after a failed write, keeps what was synced and any prefix of the rest. Reads finish in any order |
| Client | Frozen; cut off; connections that stall or break, with replies lost after the commit |
| Operator | Adds, removes, replaces and moves seats; declares dead seats lost |

Faults stay within what the [guarantees](../docs/guarantees.md) assume. A majority of the disks stays intact, only dead seats
are declared lost, and a minority of old disks comes back unflagged, whatever else is cut off or rebooted.

### What is checked

| Check | Where |
| --- | --- |
| Strict serializability, lost, doubled and half-applied writes, rows from an older epoch, watches, leases | module `checker` |
| Each reset follows an instant at which no majority was up; the last epoch had no such instant | `checks/Epochs` |
| All nodes apply the same memory entries, and end with equal tables, no locks and no unfinished index | `checks/Agreement` |
| No node finds a checksum that differs, and a full comparison passes at the end | `checks/NoFalseAlarm` |
| No call succeeds that reached a node after its deadline, and no memory commit comes from a batch that began after it | `checks/NoDeadCall` |
| Where nodes begin as release 0.3 or 0.4 and are upgraded (three seeds in ten), nothing new is sent, logged or stored before the feature level rises | `checks/NothingNewEarly` |
| Every answer about a changing table and its index, unique or not, equals a plain map replayed in version order | `schema/SchemaChurn` |
| Once all has settled no client ID is live twice, no device was dropped without a later rival, and the registry's tables name exactly the live ones | `brokers/Brokers` |
| No row expires early, and each goes in the end | `schema/ExpiringRows` |
| No keyed request runs twice, and its answers agree | `schema/KeyedWrites` |
| Once faults stop, calls are answered, seat changes finish and nodes are ready, each within 60 simulated seconds | `run/SeededRun` |
| No node throws, or logs an exception as an error | `world/TraceProvider` |
| One seed in 100 runs twice, with the same times and the same bytes on every connection | `run/SimulateCommand` |

## An unknown outcome that was fair

Seed 8181009498 on 082acf45 was the one failure in 105,000. Its budget for results was tiny, and a client had no connection for 2.6 s, so the lock manager dropped that client's record and answered `unknown_outcome`.
The limits have said so since 0.3.0, but the guarantees named only the two minutes of silence, and the model of schema changes followed them. Keeping such records would let dead clients fill the room and stop every live writer.
The guarantees now name both cases. For a while the model accepted the answer in any run where a node had dropped records for that reason, which excused every client.
It is strict again, and [records are no longer dropped early](bugs/k11-records-are-dropped-early.md).
