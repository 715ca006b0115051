# The final check

An independent check of each promise against what clients sent and got back while real nodes failed. It found no wrong
answer. It found [two promises](#findings) that said more than the code does, both as old as 0.1.0.

## Method

Two judges ran side by side, under the wave.

- **The runner**, `twinlog faults`, and its checker.
- **A second recorder** and checker, which use only HTTP and the Java client and are not kept here. Over HTTP and as prepared programs, it appends unique
  numbers to lists in ordered, unordered and disk tables, with timeouts from 30 ms to 8 s. It builds no graph: each list that anyone saw must hold
  exactly the writers at or below that answer's version. A write in doubt must fit one place in that order on all its rows.

The second recorder also aimed at what changed since 0.1.0.

| change | load |
| --- | --- |
| Keys and rows built against a plan that may be stale; shared plans | Four clients pipeline one program while its table is made again about twice a second, with other keys, types, column order, orderedness and storage. Each answer is replayed against the definition at its version |
| The same, for leases and rights | Forty pipelined writes straddle each lease's end. Credentials with different rights prepare equal programs |
| Followers' reads; recent disk writes | Cold disk rows are read and changed at once, with a user for each device and the lock manager's page cache dropped every second. Followers then made thousands of reads a second |
| Locks | Twelve transactions always hold locks, in memory, on disk or both, with a rival waiting. Range locks must keep rows six keys apart |
| The client's retry queue | Up to 60,000 calls open on one client across two failovers, each counting its own row |

Fourteen faults were planted in a real record, and the checker caught each: a refused write seen, an old read, a lost disk row, a doubled effect, half a transaction, a
read out of real time, a stale lock holder's commit, a skipped event, a row of the wrong type, a row that outlives a drop, a write under an ended lease, a leased
row left over, an early `unknown`, and a reset without cause. With the range scan moved outside its transaction, phantoms showed within 5 s.

## Runs

Every machine is a VM of 8 cores. "Full" is 60,000 a second over 2 million devices. "Judged" is the runner's recorded transactions, plus the second recorder's calls.

| commit | nodes | faults | wave | judged | result |
| --- | --- | --- | --- | --- | --- |
| `5b9cef6` | Nine machines, full | Failovers and power | 32.1 million | 167,963 + 511,132 | **Finding 1** |
| `5b9cef6` | Nine machines, full | Misses and full disks | 19.0 million | 92,748 + 410,633 | Passed |
| `5b9cef6` | Five or nine on one, 5,000/s to full | 33 scenarios over four runs | 20.3 million | 267,166 | Passed |
| `d830458` | Nine machines and a read replica, full | Random | 22.2 million | 143,908 + 387,557 by the replica | **Finding 1** again |
| `d830458` | Five on one, full | 30 minutes of `churn` | 108.3 million | 1,554,036 | Passed |
| `cea16f0` | Nine machines, full | Failovers and power | 28.6 million | 131,938 + 420,577 | Passed; led to **finding 2** |
| `cea16f0` | Nine machines, full | Misses and full disks | 16.2 million | 67,022 + 342,488 | Passed |
| `cea16f0` | Five on one, full | `faults all`: 34 scenarios | 36.2 million | 250,840 | Passed |
| `cea16f0` | Nine on one, 5,000/s | `faults all` | 2.2 million | 170,741 | Passed |
| `cea16f0` | Five on one, full | 30 minutes of `churn` | 108.4 million | 1,512,897 | Passed |
| `78ee608` | Nine machines, full | Random | 21.8 million | 144,607 + 399,587 | Passed |
| `78ee608` | Nine on one, 5,000/s | `faults all` | 2.0 million | 178,762 | Passed |
| `78ee608` | Five on one, full | `lock-manager`, `power`, `disks` | 19.6 million | 146,876 | Passed |
| `78ee608` | Five on one, 8,000/s | Upgrade; also passed at `5b9cef6` and `cea16f0` | 0.6 million | 56,787 + 134,497 | Passed |

`78ee608` differs from `cea16f0` only in how sockets are read and in a sync of exports.

- **Failovers and power.** The lock manager is cut off from the nodes, killed, frozen and woken twice, and stopped. Five lose power, which drops writes that were not synced.
  They return together; one by one, with two survivors stale; one alone; and just before all nine go. Then, at 8 ms and 0.5% loss: two more failovers; four
  return with two empty and two old disks; three disks fill, and at least two refuse a write; five lose power and four stay silent until declared lost.
- **Misses and full disks.** Disks are capped at 8,000 operations a second. The lock manager is killed or frozen six times, three followers freeze, and four nodes are cut off one way. Every disk
  fills. Five fill again, all nine lose power, and those five start on full disks.
- **Random.** A fault about every 7 s for 330 s: power cuts of one or all, failovers, cuts, disks at 50 operations a second, and 2% loss with reordering.
- **Upgrade.** From `95c25c3`, a node at a time under old clients, with a kill and a freeze of the lock manager after each, and an empty disk. Then a cluster
  of `95c25c3` is killed while it writes and opened by the new build, which also restores the old build's backup.

## The promises

Figures are from the first nine-machine run of `cea16f0`, unless the row says otherwise.

| promise | how it was checked | result |
| --- | --- | --- |
| Disk writes last | Every list read from every node at the end, after real power cuts | Held |
| One serial order, in real time; versions are that order; a stale read is true of its version | Both checkers; 718,309 sightings of a list | Held |
| Memory tables are whole or empty; a reset happens when a majority is lost, and only then | Six losses, six resets. No list or lease in a second epoch | Held |
| Silence is no evidence | Nothing committed until `seats lost`, and `status` named the seats and the command | Held |
| All or nothing, at most once; `not_applied` never takes effect | 2,972 writes in doubt were seen later, each whole and once. So were 33,435 of the retry queue's | Held |
| `unknown` comes only at the deadline | Time of each such answer; a broken HTTP connection is not one | Held |
| `erased` comes only to calls that write memory alone | | **Broken**; the promise was reworded |
| One lock manager; old locks never commit | 85 holders tried to commit across 18 new registrations, and none did | Held |
| A returning node catches up before it answers | Its 8,557 stale reads have all that was acknowledged before its port last refused a connection | Held |
| An old, empty or damaged disk gives up its vote | Both old disks said so. On three nodes, 24 disks were wiped in turn, each as soon as the last was ready | Held |
| A full disk recovers by itself | Real full file systems, on up to all nine nodes. None exited | Held |
| A table that is made again starts empty, and takes only its own types | 95,131 answers over 1,092 definitions | Held |
| No phantoms; a unique index matches its table; large rows are whole | 229,630 range transactions; 465 writes of up to 3 MiB | Held |
| No starvation; wall clocks may say anything | A client with its clock ahead | **Broken** |
| Leases; watches | 791 leases; 187,415 events, resumed on any node | Held |
| Memory stays within 2 GB, and disk commits do not pause | The churn of `cea16f0`: 1,909 MB at most, 79 ms at most, no failover | Held |
| Full memory refuses growth, and deletes work | A refused mixed write left nothing on disk (`78ee608`) | Held |
| A backup is one point; `recover`; `--disk-restored`; export and import | Row counts and checksums, once each (`78ee608`) | Held |
| Data and clients of 0.1.0 work, and an upgrade resets nothing | Checksums of 200,000 rows and their index; both checkers | Held |
| Bad input gets a quick error that names the cause, and nothing is lost | Four kinds of bad step after good writes, under faults. 22 bad requests, each refused within 31 ms. Damaged backups | Held |
| Defaults are safe; rights hold | No start beyond loopback without TLS, or on a folder that is foreign, in use or another seat's. No restore over data. A shared plan gave no rights | Held |
| Progress | Commits resumed after each fault, and no call of the wave failed | Held |

## Findings

**1. A mixed interactive transaction can end as `erased`.** Four that each put a memory row and a disk row sent their commits as five nodes lost
power. None took effect, so a retry was safe, but the promise kept `erased` for calls that write only memory. The client cannot tell whether its disk steps changed anything.
The later runs here were judged by a wider wording, that an erased call changed no disk table. The client has since learned to tell when its steps
must change one, and then runs the function again; [the guarantees](../docs/guarantees.md) say what remains.

**2. A client whose wall clock is ahead can starve.** An interactive transaction's age is its client's wall clock, and a one-shot's is the lock manager's.
Against a disk row written every 10 ms, a transaction of 50 ms took 1 attempt with equal clocks, and 15 attempts over 2.2 s when 2 s ahead. At 60 s ahead it failed with `conflict` at
its deadline. `95c25c3` does the same. No answer is wrong, so no checker saw it. The hint was that, on separate machines, hundreds of lock holders were run again with no fault. It is not fixed at `78ee608`.

## False alarms

The second checker failed three records by its own mistakes. Each was traced in the record.

| alarm | cause | then |
| --- | --- | --- |
| A node was ready in an old epoch | It asked for the status, and 0.6 s later for readiness | Both now come from one answer |
| Old locks committed, and resets had no cause | It polled only a read replica, which learns a second late | The same record passed with the voters' statuses |
| A majority was lost with no reset | It counted a node as refusing while that node's slow answer was on its way | Refusals must now overlap. The same record passed, and real losses are still seen |

## Checks that are weaker than they look

- In these runs the runner required committed transactions, but no watch event or lease. It now requires all three.
- A run passes with skipped scenarios, and with answers that the wave counts as unchecked (at most 996 in a run here).
- A node counts as down until it is seen ready, which can excuse a reset. Scenarios close that gap by stating the epoch; `--connect` does not.
- One delete in doubt excuses any number of unexplained deletes of that row in a watch.
- Runs like these miss rare defects. An earlier check passed over a doubled effect that the simulator found once in 101,000 seeds.

## Not checked

- Churn on nine machines, and tables larger than memory. The largest data folder was 2.4 GB.
- Seat changes, clock jumps, damaged files and hung flushes had only the runner as judge, on one machine.
- TLS and index builds during faults; certificate renewal; mirrors and the recipes; most of the [limits](../docs/limits.md); going back to 0.1.0.
- Whether each `unique_violation` or `gap` was deserved.
- That a returning node does not *vote* early is invisible to clients. Only its effects and its log were seen.
