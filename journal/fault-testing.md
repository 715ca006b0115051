# Fault testing on real processes

## The problem

The simulator runs the node's logic, and none of its threads, sockets, RocksDB or JVM. The promises have to hold on those
too, at 60,000 transactions a second, and a judge that shares code with the store would share its mistakes.

## Choices

**Two loads, not one.** The wave checks its own answers cheaply, but only along each client ID's chain. A general checker
needs the whole history in memory. So the wave supplies the pressure, and beside it 16 actors fight over 12 rows at a few
hundred transactions a second, which is where cycles would show.

**Deletes in a list-append history.** Lists give the order of writes only while they grow. Leaving deletes out would have left
out tombstones, absent-key locks and index removal. Every write returns the old row, so a delete names the list that it ended,
and a row's lives are ordered by the versions at which they were seen. A read that finds nothing does not say which gap it saw,
so it is placed between the earliest and latest states that versions and real time allow. Index reads that pass over a row
use the same rule.

**A graph, not a replay.** Replaying in version order is simpler, but unknown outcomes, failed conditions and commits that a reset
overtook have no exact version, and those are the cases that matter. Versions are edges in the graph instead. Real time and versions go
through chains of anonymous nodes, which keeps the edges linear. `SerialStoreTest` guards both ways: 3,000 histories of a correct
map, in which one call in five gets a random verdict, raise no alarm, and 200 of a map that drops writes are all caught. With a history of
more than 2 million operations, the three took 9.5 s together.

**Cuts.** Only the last of these was built.

| way | why or why not |
| --- | --- |
| A relay before each node | It accepts connections for a dead process, so refusals, which count as evidence, would have to be imitated. TCP's backoff is never seen |
| nftables in namespaces | Right, but one more package |
| A wrong neighbour entry in namespaces | Silent, one direction at a time, closed ports still refuse, and inside a user namespace it needs no root and cannot touch the host |

## What was run

"Full" is 60,000 transactions a second over 2 million devices. The *shared machine* has 32 cores and ran at a load of 40 to 95 from other work, so its times say little.
The *separate machines* are VMs with 3 to 6 cores, on a tunnelled network with round trips of 2 to 9 ms under load.
No run of an unmodified store had a wrong answer or an anomaly.

| commit | where | what | result |
| --- | --- | --- | --- |
| `272e07a` | Shared, 9 nodes, 5,000/s | Every scenario but the churn | 32 of 34 passed; see findings 1 and 3 |
| `325e4ce` | Shared, 9 nodes, full | `copies`, `lock-manager`, three of `power` | 10 passed. After `power-loss-twice` the wave did not catch up in two minutes, which ended the run |
| `5b98de3` | Shared, 9 nodes, 5,000/s | `clocks`, `disks`, `network`, `seats` | 17 of 17 passed |
| `70f9e78` | Nine VMs, each with a whole cluster of 5 or 9 nodes, 5,000/s | All groups but `clocks` and the churn, in several orders | 317 of 317 passed: 96 resets, 1.25 million recorded transactions |
| `70f9e78` | One 8-core VM, 5 nodes, full | `lock-manager`, `power` | 15 of 15 passed |
| `70f9e78` | Two cores | `short`, as in CI | Passed in 137 s |
| `d98465f` | Shared, 9 nodes, full | All groups but `clocks` and the churn, in one run | 33 of 33 passed: 104 million wave and 146,981 recorded transactions, 8 resets. After `beyond-the-window` nothing committed for 8.2 s |
| `c1f11fa` | Eight shared cores, 5 nodes, 2,000/s | All groups but `clocks` and the churn | 33 of 33 passed: 117,916 recorded transactions, 8 resets |

### After the request path was rebuilt

Nine nodes on the shared machine, whose load was mostly 100 to 270. A cluster and its driver got 5 to 11 cores when that was sampled. Each of the 54 scenarios ran
at 5,000 a second over 100,000 devices ("light"), but **only 20 ran at full size**. `churn` did not run.

| commit | size, load | passed | failed | transactions: wave, recorded |
| --- | --- | --- | --- | --- |
| `33605124` | Full, 110 to 170 | | All six of `old-disks` | Not counted, 19,294 |
| `33605124` | Light, 100 to 140 | `relays`, `dead-proxies`, `new-addresses` | `rejecting-firewall` | Not counted, 24,433 |
| `f657015b` with `1edb4df6` | Full, 100 to 260 | `old-disk-unseen` | All three of `middleboxes` | Not counted |
| The same | Light, 100 to 270 | `disks`, `lock-manager`, `copies`, `sick-machines`, `seats`, `clocks` | | 4,380,574 and 79,431 |
| The same | Light, 100 to 270 | The other nine of `old-disks`, `network` and `power` | `old-disks` but for `reboot-beside-a-dead-seat`; `three-way-split`, `bridge`, `beyond-the-window`; `power-loss-in-german`, `-declared` and `-twice`, `restart-all`, `rolling-restart` | 5,038,341 and 66,062 |
| `5d8a1148` | Light, up to 270 | `beyond-the-window`, corrected | | 665,337 and 8,846 |
| `5d8a1148` | Full, 65 to 145 | `lock-manager`, `power-loss`, `power-loss-some-return`, `lost-replies`, `detour`, `hung-leader` | | 10,282,079 and 40,594 |
| `1a292180` | Full, about 50 to 65 | `old-disk-after-reboot`, `reboot-all` | | 5,435,103 and 9,821 |

No judged history had an anomaly, and no wave that was counted had a wrong answer. The first three runs were stopped by hand, since they were too slow to finish.
So they had no final audit, the wrong answers of the first two are unknown, and the third's history was not judged.

**Calls passed their 30 s deadline** in every failure but two. The wave changes its busiest user, and that user's permission, about six times a second each.
A disk row is locked for a memory commit and a disk commit, which together took about a third of a second on the starved nodes. `/v1/locks` showed 110 to 150 calls waiting for each of
those rows. That explains the failures of a few calls where we looked; where tens of thousands failed, the outage itself lasted 10 to 37 s and the backlog drained slowly.
Skipping the wait for the memory log was rejected on paper, because a row's earlier publish must be settled first. **A busy disk row is still slow to recover.**

One cause of slow commits was the store's. `QueueWatch` took a single pause of the followers for a longer path, and under a backlog never learned better, so the log's
queue stayed long. `DeliveryTest` shows it, and `1edb4df6` fixes it. Its share in these failures and its effect on peak speed were not measured.

| other finding | what was done |
| --- | --- |
| With small tables the window outgrows the 400 MiB that `beyond-the-window` sent, so nothing was tested | It now sends that much, and goes on until it has passed the node's window |
| The runner reported wrong answers only at the end, so a run that stopped hid them | Each scenario reports them |
| `new-addresses` allows 20 s until a node is ready, and blames the name. Nodes were found within 3 s of listening, but their copies took 17 to 26 s | Nothing |
| `rejecting-firewall` prevents commits for 26 s, which leaves under 4 s of the deadline | Nothing |
| In `rejecting-firewall` and `power-loss-declared`, a restarted node once gave no status within 1 s | The cause was not found |
| Starved leaders handed over ten times for "its network loses packets", mostly with no loss | Nothing |
| A stopping node logged five Netty warnings, for sockets that moved to a thread that was ending | Nothing |

### Nine separate machines, full size

The runner recorded with `--connect`. A power cut here drops writes that were not synced. The lock holders of the `lock-manager`
scenarios are not part of such a run, though interactive transactions are.

| commit | faults | result |
| --- | --- | --- |
| `efd49a1` | Lock manager cut off and powered off; frozen; clocks set apart by up to 8 days; five lose power and return together, or only one returns, or six more go during the recovery; then, at 8 ms and 0.2% loss between racks, the lock manager killed and all nine powered off | 29.1 million wave and 64,745 recorded transactions, 5 resets, nothing failed. No commit for 541 ms (cut off) and 568 ms (frozen) |
| `5f4daf5` | All at 8 ms and 0.5% loss: five return one by one; four stay silent until declared lost; lock manager killed; frozen; all nine powered off | 20.1 million and 40,117, 3 resets, nothing failed |

To see that this test can fail, `fsync` and `fdatasync` were replaced by functions that do nothing, and all nine were powered off under a small
load. The wave reported 3,805 wrong answers and the checker 229 anomalies, among them a `LOST_WRITE` with a witness of two transactions.

### Thirty minutes of churn

`d149d49`, nine separate machines, full size, `--fresh-ids --drift-seconds 600`, recorded with `--connect`: 108 million transactions, none failed, no election.

| most resident memory, MiB | first 10 minutes | second | third |
| --- | --- | --- | --- |
| Lock manager | 1,812 | 1,868 | 1,875 |
| The follower that served a copy after 20 minutes | 1,632 | 1,543 | 1,703 |
| Highest of the others | 1,655 | 1,584 | 1,627 |

The restarted node took one copy and was ready in 8.9 s. The longest pause of disk commits in a second had a median of 17 ms. Once,
**all commits paused for 1,018 ms**; no other pause passed 80 ms. There was no election, which points at the driver or its links, but the cause was
not found, and it is over the scenario's limit of a second. The `churn` scenario itself first ran for only a minute, at 2,000 a second, where it
failed as not level (497 then 572 MB), long before the log's window could fill.

It then ran in full and passed, at `d5b4dd5` with the parallel collector, on the shared machine at a raised priority
(`churn --fresh-ids --drift-seconds 300 --recorded-rate 200`): 109 million wave and 300,761 recorded transactions, nothing wrong and no failover.
No commit was more than 71 ms after the last, and no disk commit more than 193 ms. The largest process held 1,821 MB in the middle third and
1,851 MB in the last. The restarted node was ready in 5.4 s. The pause of a second did not recur; see [the two pauses](#the-two-pauses).

### Size

These were the first runs; [Large tables](large-tables.md) has what was done about them, and the later figures.
Both gave each of 3.9 million client IDs its own user, and offered 60,000 a second. **Both missed that rate**, so calls failed at their deadlines.

| commit | nodes and disk tables | committed a second | most resident |
| --- | --- | --- | --- |
| `efd49a1` | Nine 3-core machines with 15 GB each; they had 24 GB free | 13,000 to 30,000 | 1,740 MiB |
| `70f9e78` | One node with 39 GiB, on the shared machine | 27,120 | 1,769 MiB |

In the first, a node was wiped under that load and was ready again in 99 s. Three nodes of 40 GB did not fit any disk to hand.

## The two pauses

**1,018 ms with no election.** The run's logs are gone, so this is a likely cause and not a proven one. A leader that stops causes an election in
400 ms, so the leader was heard. One state fits: its memory lanes are stuck, over 1 MiB is in flight, and the second heartbeat on the control
connection keeps the followers loyal. The transport replaces a connection after 1,000 ms without a receipt, which leaves 18 ms to dial and send again.

Putting the simulator in that state showed something worse. If the entries never pass, that leader **stayed for ever and committed nothing**.
And once it was made to fall silent, the memory log was handed straight back to it, since it still led the disk log. Now the second heartbeat stops
when the oldest append is overdue, and a disk leader that cannot commit in the memory log gives up the disk log too (`FailoverTest`). Neither
shortens a pause of one second, which the new connection ends sooner than an election would. A leader now logs any pause of a log
over 400 ms, so the next one will say where it was.

**8.2 s after `beyond-the-window`.** Four voters are beyond the window and a fifth dies, so the majority needs one of the four, and nothing can commit
until its copy is whole. That is by design: a voter acknowledges nothing that it could not serve. The 8.2 s were on a host at a load of 40 to 95.
At full size on 24 idle cores, shortly after cf31179, the same scenario paused for 1,731 ms in one run: 0.3 s to reconnect and elect, 1.28 s for the first
of five copies, and 0.1 s to register. No copy was repeated. The five joiners chose only two of the three followers as sources, which was left as it is.

## What it found

1. **A restarted node served reads while it replayed.** A read aimed at it got a final "no such table" for a table that was older
   than the crash. The history was consistent, since a stale read may be old. It showed only because the workload treats every
   error that no fault explains as a failure. Fixed in `6c6d05a` and `b28fd52`.
2. **A finished copy was thrown away.** At full size a node copied the memory tables for 45 s, and then again for 25 s, because a
   heartbeat named the wrong start of the window. The scenario passed; the node's log showed it. Fixed in `6c6d05a`. Copies also waited a round trip for each part, until `48682f2`.
3. **The runner's own mistakes.** `disk-source-dies` could not work, since a joiner in a short run replays the whole disk log and takes no checkpoint;
   nodes now run with a short log. `memory-source-dies` misread a log line. `clock-jumps` would have passed had no clock moved, so it
   now looks for the dates in the logs. A run with `--connect` in which 23 million calls failed was called passed, until `d98465f`.
4. **A backlog drains slowly.** On machines whose peak is 100,000 a second, the wave worked off an outage at 65,000 to 90,000, while the
   lock manager refused up to 300,000 retries a second. A 12 s outage then took a minute or more to clear. The retries are the suspect; that was not tested.

The guess was that the first runs would be full of anomalies. There were none. What real processes added to the simulator was about catching
up and about load, and it was found by expectations other than the checker's.
## The run on 0.4.0

At 295d0687, nine nodes on a quiet machine of 32 cores took the wave at 60,000 a second over two million devices. Of 56 scenarios, 49 passed, one failed, and six were not reached:
`reboot-with-blank-disks`, `restored-everywhere`, `clock-jumps` and the three of `middleboxes`. In 54 million calls and 11 resets no answer was wrong and no call failed, and the history had no anomaly.

**`all-lossy` failed.** The runner makes the nine machines lossy one after another, over three seconds. The lead left the fourth machine under two seconds after its own loss began, for one that had just
become as lossy. That cost 90 ms with no commit. From reading `Checkup.loss`: the stalls must be spread over four slices of time, and must be towards most followers, but not both at once. So the first three followers' losses supplied the
time, and the leader's own supplied the majority. The followers' reports still covered mostly healthy seconds. Since e72431ba a loss counts only from when most followers have seen it.
The scenario then passed in every run on nine nodes on eight cores, and `lossy-network` moved the lead after about 3 s.

At 082acf45 all 56 scenarios ran on the same machine, and 55 passed. In 78 million calls and 14 resets no answer was wrong and no call failed, and the history had no anomaly.
**`all-lossy` failed again**, so the first fix was not enough. The lead left the third machine 3.8 s after its own loss began, at a cost of 38 ms. Most followers had by then been lossy for under 3 s.
At 2% loss a path stalls less than once a second, so their best paths could still look clean by chance. Now, if any follower reports a stall among its own paths, the leader's loss must last twice as long.
The simulator did not reproduce the failure in 54 tries, so the cause is reasoned and not shown. The scenario then passed three times in three, which cannot rule out a rare failure. `lossy-network` moved the lead after 3.8 s.

## The tests as built in 0.4.0

### How each fault is made

| fault | how it is made |
| --- | --- |
| Crash, freeze | `SIGKILL`, `SIGSTOP`. The page cache survives, so this does not test `fsync` |
| Cut, one way or both | Each node has a network namespace, and the sender is given a wrong hardware address for the receiver. Packets vanish, and a closed port still refuses |
| Failing relay | Followers are killed, frozen or cut apart while they pass entries on. At a light load the nodes are first restarted with `--delivery rotating` |
| Firewall, proxy | In a node's namespace, `nft` rejects the other nodes' connections, or redirects them to `socat` |
| New address | Seats are host names, in an `/etc/hosts` that only the run sees |
| Narrow link, delay, loss | `tc` puts a token bucket on the node's link. For delay, `socat` keeps a queue standing in it. For loss, `nft` drops packets where they arrive, at random or by their size |
| Too little processor time | `SIGSTOP` for 40 ms in every 50 |
| Slow, hung or full disk | A file that the node reads before each write |
| Reboot | The stopped node's count of flushes is cleared |
| Old or corrupt disk | The stopped node's folder is swapped for an earlier copy, or has bytes inverted |
| Clock jump | libfaketime |

Cuts need Linux with `unshare`, `nsenter`, `mount`, `ip`, `tc`, `nft` and `socat`, and unprivileged user namespaces or root. They never touch the machine's own
network. `power-loss-in-german` needs the C library's translations (Debian's `libc-l10n`). Where namespaces are missing, `--loopback` skips the scenarios that cut. Nodes run with a 32 MB disk log, so that joiners need
checkpoints. `churn` requires the last third of the run to be level with the middle one, so it fails if it is too short or slow to fill the heap and the log's window in the first. The seed fixes the choices but not the timing: for an exact replay, use the simulator.

### The crowd

`CrowdTest` starts three real nodes with TLS and 300 credentials, nearly fills their memory tables, and lets in callers that come and go. Each does one
of 30 things, at a size that the seed draws from up to the limits: large writes, reads, locks, programs and schema changes, over both protocols, or
not reading, stopping in the middle of a request, and vanishing. The test fails if a bystander gets an error or a wrong answer, a node exits or has more
resident than its `--memory`, there is an election, or the nodes do not get back what the crowd held. The build runs it for 20 s. For half an hour:

    ./build -Dquick -pl cli -am test -Dtest=CrowdTest -Dcrowd.seconds=1800 -Dcrowd.memory=2g -Dcrowd.tables=900 -Dcrowd.idle=9000 -Dcrowd.seed=2

`crowd.tables` is the number of wide tables and `crowd.idle` that of idle connections. `crowd.acts` takes a pattern of the acts' names.
The nodes wait 5 s for a silent leader, and `crowd.silenceMs` changes that. On a machine that is overloaded several times over, the lock manager
hands over for lack of processor time or a stalled disk, and the test fails.

### The fuzzers

Two seeded fuzzers send whole sessions in which any number, name or value may be at an edge, any request may come out of turn, and some bytes are damaged.
They fail if a node stops or reports an internal error. The build runs both for a few seconds.

| test | sends | also checks | for longer |
| --- | --- | --- | --- |
| `SessionFuzzTest` | The binary protocol, to simulated nodes in every role, through failovers and resets | No lock, watch or caller's memory is left | `-Dfuzz.seed=1000 -Dfuzz.seeds=2500` |
| `SocketFuzzTest` | HTTP, detours and operators' requests, to three real nodes | Each node still commits | `-Dfuzz.seed=1000 -Dfuzz.sessions=100000` |

### The checker

Every appended element is unique and every write returns the old row, so the lists give the order of writes to each row. From that
the checker builds a graph of which transaction must come before which, adds real time and the versions, and looks for a cycle.

| anomaly | example |
| --- | --- |
| `NOT_SERIALIZABLE`, `PHANTOM` | Two transactions each miss the other's write, by key or in a scan |
| `REAL_TIME_ORDER` | A read misses a write that was acknowledged before it began |
| `VERSION_ORDER` | Versions contradict the order, or a stale read is untrue of its version |
| `LOST_WRITE` | A list forks, or starts again with no delete |
| `HALF_APPLIED` | One part of a mixed transaction is seen and the other is not |
| `REFUSED_WRITE_VISIBLE`, `DOUBLED_EFFECT`, `INVENTED` | An element that should be absent, is there twice, or was never written |
| `INCONSISTENT_ANSWER` | A transaction misses its own write, or a scan returns a row that it did not ask for |
| `ROW_FROM_OLDER_EPOCH`, `RESET_WITHOUT_CAUSE` | A memory row outlives a reset, or the epoch rises with a majority up |
| `WATCH` | A change is skipped, repeated, out of order or never committed |
| `WRITE_UNDER_ENDED_LEASE`, `LEASE_ENDED_EARLY`, `WRONG_LEASED_ROWS` | A lease breaks one of its three promises |

A write whose outcome is unknown and that nobody saw may have happened, so it excuses what it could have caused in its own row.

A history with no commit, no row written under a lease, or a table whose watch delivered nothing fails too.
