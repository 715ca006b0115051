# The final check

An independent check of each promise against what clients sent and got back while real nodes failed.

## Release 0.4.0

The code checked last is `295d0687`. Both judges passed it on real machines, and so did 92,272 new simulator seeds.
Earlier builds gave [five findings](#findings-in-040) that are now fixed. One earlier seed still fails on it, and failovers are slow on small machines.

### How 0.4.0 was checked

Nine nodes ran on VMs of 4 cores each, with the load on two more of 8 cores. Their network is slower than a real one, and their processors differ by up to a factor of two.
Two judges ran side by side.

- **The runner**, `twinlog faults --connect`, with its wave, recorded workload and checker.
- **A second recorder and checker**, written from the manual, which use only the Java client, the registry and HTTP. They are not kept here. Nine clients write unique tokens to
  90 hot rows of an ordered, an unordered and a disk table, each with an index. The checker replays the commits in version order, and every read must equal that replay.
  Beside them run keyed HTTP writes, rows that expire, five brokers, eight watches, and a new column about every 3 s.

Twenty-nine faults were planted in a real record, one at a time, and the second checker caught each. They include an old read, a missed row, a phantom, a wrong index read and a wrong count inside
`db.transact`; an exception on old data; half a mixed commit; a skipped or repeated change; a keyed write that ran twice; an early expiry; a lost default; and a client ID that was live twice.

The **full plan** has 13 faults in 400 s, under 60,000 transactions a second over 2 million devices. The lock manager is killed, then frozen. Three followers are killed. Four nodes are cut off from five,
both ways and then twice one way. The second recorder is cut off for two of its brokers' TTLs. Three nodes lose power, a disk is wiped, and five lose power. Every node delays what it sends by 3 to 5 ms and loses 0.5%
of it, and the lock manager is killed meanwhile. Then all nine lose power. A power cut drops the writes that were not synced.

| commit | faults | the wave | the runner's history | second recorder |
| --- | --- | --- | --- | --- |
| `295d0687` | The full plan, with 2 resets | 28.3 million, none wrong or late | 118,706, passed | 1,106,089 records, passed |
| `63cb58b6` | At 10,000 a second: 11 on the lock manager, 3 cuts and 5 resets, in 3 minutes | 2.4 million, none wrong; **36,904 late** | 51,739, passed | 340,398 records, passed |
| `7b294134` | The full plan, with 2 resets | 28.5 million, none wrong; **1,572,799 late** | 114,460, passed | 1,069,515 records; **one wrong version** |
| `ea582f32` | 5 in 95 s, with 1 reset | 11.8 million, none wrong; **254,892 late** | 47,005, passed | 314,904 records; **one wrong version**. A mistake in the recorder made its range reads fail |

A late call missed the wave's deadline of 30 s, and that makes the runner fail the run.

| commit | new simulator seeds | failed |
| --- | --- | --- |
| `295d0687` | 92,272 | 0 |
| `63cb58b6` | 125,615 | 2 |
| `7b294134` | 118,048 | 6 |
| `ea582f32` | 107,370 | 5 |

### The promises of 0.4.0

Figures are from the second recorder's run on `295d0687`.

| promise | how it was checked | result |
| --- | --- | --- |
| Disk writes last | Every node was asked for every hot row at the end, after three power cuts and a wiped disk | Held |
| One serial order, in real time, across tables, ranges, indexes and counts | 149,814 commits, with 1,970,279 sightings of a row or of its absence | Held |
| `db.transact` commits only if all that it read still holds | 88,429 of those commits. The function ran again in 35,225 calls | Held |
| A function's exception is passed on only if its reads were true together | 22,116 exceptions, each matched to one moment within its call | Held |
| A read on any node is current, and a stale read is true of its version | 47,298 reads and 16,392 stale reads, each bound to one node | Held |
| Memory tables are whole or empty; a reset comes when a majority is lost, and only then | The replay, and the runner's log of faults: 2 losses, 2 resets | Held |
| All or nothing, at most once; `not_applied` and `erased` leave nothing | 12,603 mixed commits and 27 erased calls. No call ended as `unknown` | Held |
| Old locks never commit | Only by its effects: each attempt wrote its own tokens, and none of an abandoned attempt was seen | Held |
| Watches are complete, ordered and free of repeats, with true old rows | 414,825 changes on six watches | Held |
| A keyed request runs at most once, and gets its first answer from any node | 37,900 keys, with 129,492 results. After resets, 160 that wrote only memory ran again, and 6 that wrote to disk got only `unknown_outcome`. The manual allows both | Held |
| No row expires early, each goes in the end, and a put with no TTL keeps its row | 24,856 watched expiries, 19,538 reads just before the time, and 4,884 rewritten rows | Held |
| An added column has its default on every node, and transactions and watches go on | 142 columns, added to the hot tables | Held |
| No client ID is live twice once things settle, and no device is dropped without a later rival | 154,212 admissions and 136,011 displacements. The 7,918 live connections equalled the table | Held |
| Leases last their TTL, and then only their own rows go | The runner's checker alone | Held |
| Nodes hold the same rows | `verify` on 4,730,076 rows and index entries | Held |
| Progress | Commits resumed after each fault, with no command | Held, but for the open seed below |
| Memory is bounded | | Not checked |

### Findings in 0.4.0

| finding | seen | state |
| --- | --- | --- |
| After a reset, the retry of a keyed disk write got another version than its first answer, at position 2<sup>62</sup>. It ran once | Twice on real nodes | Fixed in `ae631019`. Not seen in the 7 resets since |
| A closed broker's admission had failed, but ran later and displaced a newer connection | 6 seeds, such as 7118000981 on `ea582f32` | Fixed in `7da3b861` |
| A client's call was never answered while removed nodes kept running | 2 seeds, such as 7113000388 on `ea582f32` | Fixed in `be8db1df` |
| A founder that lost its disk during the founding founded a second cluster | 2 seeds, such as 7117004596 on `ea582f32` | Fixed in `f3991156` |
| A broker put its rows back for ever, and a replica never caught up | 2 seeds, such as 7212007133 on `7b294134` | Fixed in `295d0687` |
| Seed 7313014308 makes no progress. The seats shrink to three, one of those reboots at once, and then another loses power. The rebooted node waits for two removed seats, and names `twinlog seats lost` for them. The simulated operator declares only the third seat lost | 1 seed, on `63cb58b6` and `295d0687` | The wait is right: the node cannot prove that those seats did not come back and commit with it. But the command that it names was refused, since it took only present seats. Both that and the simulated operator are fixed |
| Under both loads, the wave stays below its rate for 10 to 20 s after a failover. On `295d0687` its calls waited up to about 16 s, and longer after a reset | Every run | [Three causes were removed later](after-a-failover.md), and this load was not run again. `f7506c63` may be why the last run had no late call, but one run cannot show that. With the wave alone, in one run each, a failover cost about 9 s on `63cb58b6` and 7 s on 0.3.0 |

Seeds with the same message are counted together, and not all were traced.

### Not checked in 0.4.0

- The memory bound, the limits, overload rules, and that no call begins after its deadline.
- On real machines: seat changes and `seats lost`; old, damaged, full or hung disks; middleboxes; clock jumps; read replicas.
- The upgrade from 0.3.0, its client, backups, TLS and rights, 40 GB of disk tables, embedding and the Artemis plugin.
- By the second recorder: unique indexes, leases, mirrors, dropped or renamed columns, keyed requests that fail or change the schema, a broker that dies, and the registry's `check`, `rows` and `cleanUp`.
- No watch of the second recorder had a `gap`. The registry was judged only at the end, though most IDs had by then been left alone since their fault. Expiry was judged for being early, not for its 0.3 s.
- An erased write may excuse one difference in each of its rows, and the counts of its rows until the reset.

## Release 0.3.0

The code checked last is `5d8a1148`. No node gave a wrong answer. There was one finding: on a starved lock manager,
[a lease lasts longer than the manual said](#alarms-in-030).

### How 0.3.0 was checked

A separate recorder and checker, written from the manual alone, use the Java client and HTTP. They are not kept here.

- **Cluster.** Five seats and a read replica on loopback, with `--memory 1g --workers 4`. The machine was heavily overloaded, so no timing is evidence.
- **Load.** Eighteen clients send bursts of 1,200 to 10,000 calls, beside HTTP callers and clients that close in mid-call. Timeouts go from 3 ms to 20 s.
  All four workers' threads of the lock manager were busy in every sample of a 0.3.0 node. From the second run on, six clients lose their replies for up to 4 s, and so resend or take a detour.
- **Lists.** One-shot and interactive transactions append unique tokens to hot rows of ordered, unordered and disk tables. Each list that anyone saw must hold exactly the
  writers at or below that answer's version. A write in doubt must fit one place in that order on all its lists. Other rows are put, inserted and deleted under a unique index.
- **Faults.** The lock manager is killed, stopped or frozen, also beside lagging followers. Two are killed in a row. A majority is frozen or killed, or all are killed.
  Nodes return with empty disks, or with old ones, flagged or not. The clients are frozen. `twinlog verify` runs before each loss of a majority, and at the end.

Thirty-two faults were planted in a real record, one at a time, each for one check. The checker caught 31. It missed a vanished row, because any delete in doubt could excuse it.
That delete must now fit the order; the fault is caught, and the earlier records still pass.

| commit | delivery | faults | calls | result |
| --- | --- | --- | --- | --- |
| `5d8a1148` | direct | 3, with 1 reset | 243,304 | Passed |
| `5d8a1148` | rotating | 6, with 2 resets | 415,160 | No wrong answer. A failover cut one `verify` short |
| `5d8a1148` | rotating | 5, with 1 reset | 359,937 | No wrong answer. A late lease; refused reads |
| `5d8a1148` | direct | 4, with 1 reset | 439,381 | No wrong answer. Late leases |
| `746ac0e2` | direct | An upgrade from 0.2.0 with a failover after each node; then 3, with 2 resets | 594,809 | No wrong answer. The upgrade kept the epoch |
| `48de3c84` | paired | 18, with no reset | 3,047,400 | Passed, with one `gap` in a slow watch |
| `94f93f17` | rotating | 19, of all 17 kinds, with 5 resets | 1,338,653 | Passed |
| `d6a53563` | direct | 17, of 16 kinds, with 5 resets | 1,211,651 | Passed, once a rule of the checker was corrected |

### The promises of 0.3.0

Figures are summed over the runs of `5d8a1148`. Those runs were short, and did not meet every kind of fault.

| promise | evidence | result |
| --- | --- | --- |
| Disk writes last | 6,210 disk and mixed commits; at the end every node was asked for every row | Held |
| One serial order, in real time, on any node; a stale read is true of its version | 7,245,404 sightings of a row | Held |
| An abort, or a function's exception, shows current data | 27,314 of them | Held |
| A write's version is its own, and fences | Every list; 5 disk commits that a reset overtook | Held |
| Memory tables are whole or empty; a reset comes when a majority is lost, and only then | 5 losses, 5 resets | Held |
| All or nothing, at most once, across both kinds of table | 3,986 mixed commits; 24,236 writes in doubt were seen, each whole and once | Held |
| `not_applied` never takes effect | 272,788 such answers | Held |
| `erased` leaves nothing, and never ends a call that must change a disk table | 5,036 such answers | Held |
| An open Java client says `unknown` only at the deadline | 111,764 such answers, counting those of HTTP and of closed clients | Held |
| Old locks never commit | 604 abandoned attempts, none of them seen | Held |
| An index equals its rows; a unique one has no duplicates | 193,139 comparisons; 17 builds under load | Held |
| Watches are complete, ordered and free of repeats, with true old rows and causes | 1,661,496 changes on seven watches, two of them over HTTP | Held |
| A lease lasts its TTL; then nothing commits under it, and only its own rows go | 278 leases | Held |
| A lease that nobody renews ends within a few TTLs | The same | **Not on a starved lock manager** |
| Nodes hold the same rows | 8 complete runs of `verify` | Held |
| Progress | Commits resumed after each fault, with no command | Held |

### Alarms in 0.3.0

| alarm | cause |
| --- | --- |
| **Late leases** | At a load average of about 260 on 32 cores, a lease of 2 s took a write 23 s after its last renewal. One lock manager was in office for 18 s of that. `LeaseKeeper` leaves out the time in which it is stalled, and grants up to five graces of a second when commits are slow, as in 0.2.0. That is the likely cause, from reading the code. It errs on the safe side, but the manual named neither. Five leases tripped the recorder's limit of 60 s on following one, and all five ended |
| 87 reads of the last sweep were refused | A retryable `unavailable` on reads that were bound to one node, under the same load. They were not repeated, and the cause was not traced |
| `verify` exited with 4 | The lock manager changed meanwhile, and it said so. The next two runs were clean |
| Deletes with an unknown cause or none | Only before the upgrade's last restart, from nodes of 0.2.0 |
| Two deletes that were put down to a lease | The checker was wrong. The leases had ended during a freeze, before the recorder's own deletes ran |
| `could not write an HTTP answer` in a log | A node that stops can end its event thread before an HTTP stream's writer has finished |

### Not checked in 0.3.0

- Power cuts, and so `fsync`; reboots; partitions between nodes; middleboxes; damaged, full or hung disks; clocks; seat changes and `seats lost`.
- The memory bound, overload limits, and the promise that no call begins after its deadline.
- Nine nodes, full size, several machines, TLS and rights; backups; mirrors, listings of several pages, dropped tables and very large leases; the client of 0.2.0; starvation.
- Whether each `row_exists` and `unique_violation` was deserved.

## Release 0.2.0

The code checked last is `4957eed`.
No node of this release gave a wrong answer. There were [three findings](#findings): one defect, now fixed, and two limits.

### Method

Two judges ran side by side, under the wave.

- **The runner**, `twinlog faults`, and its checker.
- **A second recorder** and checker, which use only the Java client and the status over HTTP, and are not kept here. The recorder is compiled against 0.1.0.
  It appends unique numbers to lists in ordered, unordered and disk tables, with timeouts from 30 ms to 100 s. Each list that anyone saw must hold exactly
  the writers at or below that answer's version. A write in doubt must fit one place in that order on all its rows.

| aim | load |
| --- | --- |
| Many clients | 1,000 light clients on nine machines, and 100 to 1,000 on one. Twelve more ask for 8 MB and stop reading for up to 1.5 s. From `4957eed`, new clients connect all the time |
| Resends, `erased`, at most once | Sixty clients lose the replies to their writes or commits, stay away for up to 14 s, and ask again. Some calls make and delete a disk row, or update a missing one |
| Shared plans | Two thirds of one-shot writes go whole, with literals and sometimes shuffled columns. One table is made again and again, with other storage, types and column order |
| Ages | Transactions of 50 ms on a disk row that one-shots also write. Clocks are equal, 2 s or 1 h ahead, 1 h behind, near 1970, or set back every 3 s |
| Reads, indexes | Local and stale reads on every node. A scan by index must equal the table's in the same program, while indexes are dropped and built |
| Locks, leases, watches | Eight transactions hold locks for up to 1.1 s. Leases are written under until they end. Three watches, one of them slow |

Twelve faults were planted in a real record, and the checker caught each: a refused write seen, an old read, a lost disk row, a doubled effect, half a transaction,
a read out of real time, an erased disk write, a missing index entry, a skipped event, a lease that ended early, starvation, and a reset without cause.
Against 0.1.0 it also finds the doubled effects, needless `erased` and starvation that the changelog lists as fixed.

### Runs

Machines are VMs of 8 cores, unless the row says otherwise. "Full" is 60,000 a second over 2 million devices. "Judged" is the runner's recorded
transactions, plus the second recorder's calls.

| commit | nodes | faults | wave | judged | result |
| --- | --- | --- | --- | --- | --- |
| `4957eed` | Nine machines, full | Failovers and power | 20.6 million | 125,368 + 606,487 | Passed |
| `4957eed` | Five on one, full | `faults all`: 34 scenarios | 29.4 million | 245,576 | Passed |
| `4957eed` | Five on one | Kills | | 0 + 604,376 | Passed |
| `4957eed` | Five on one | Upgrade, with old and with new clients | | 0 + 358,677 | Only [defects of 0.1.0](#other-alarms) |
| `fb700cb` | Nine machines, full | Failovers and power | 25.7 million | 145,886 + 695,906 | Passed |
| `fb700cb` | Nine machines, full | Random | 22.1 million | 174,218 + 633,899 | **Finding 3** |
| `fb700cb` | Five on one, full; nine on one, 5,000/s | `faults all`, twice | 29.5 million | 421,796 | Passed |
| `fb700cb` | Five on one | Kills, with and without TLS | | 0 + 943,371 | Passed |
| `2c5c375` | Nine machines, full | Failovers and power | 24.9 million | 160,036 + 690,232 | Passed |
| `2c5c375` | Five on one, full; nine on 22 cores, full | `faults all`, twice | 60.4 million | 496,702 | Passed |
| `2c5c375` | Five on one | Kills | | 0 + 578,757 | **Finding 1** |
| `e2dbe7d` | Nine machines, full | Failovers and power, with no cuts | 23.2 million | 138,546 + 620,486 | Passed |
| `e2dbe7d` | Five on one, full | `faults all` | 26.9 million | 230,076 | Passed |
| `433a7cd` | Five on 22 cores | Kills, four times; upgrade, twice | | 0 + 1,112,390 | **Finding 2** |

`4957eed` differs from `fb700cb` only by the fix of finding 1.

- **Failovers and power.** The lock manager is cut off from the nodes, killed and frozen. Two nodes are isolated or made deaf. Five lose power, which drops writes that were not synced.
  They return together; one by one; and just before five more go. All nine lose power. Then, at 8 ms and 0.5% loss: two more failovers; four return with two empty
  and two old disks; and five lose power again.
- **Random.** A fault about every 7 s for 360 s: power cuts of one, four or five, failovers, wiped disks, cuts, no replies to any client, disks at 50 operations a second, and 2% loss.
- **Kills.** Every few seconds the lock manager is killed or frozen, a majority or all are killed, or a node returns with an empty or old disk.
- **Upgrade.** From `95c25c3` a node at a time, back, and up again, with a kill and a freeze of the lock manager after each node, and an empty disk after each round.
  Then all are killed and opened by the old build, and again by the new.

### The promises

Figures are from the nine-machine run of `4957eed`, unless the row says otherwise.

| promise | how it was checked | result |
| --- | --- | --- |
| Disk writes last | Every list read from every node at the end, after real power cuts | Held |
| One serial order, in real time, on any node; a stale read is true of its version | Both checkers; 3.2 million sightings of a list | Held |
| Memory tables are whole or empty; a reset happens when a majority is lost, and only then | Six losses, six resets | Held |
| All or nothing, at most once; `not_applied` never takes effect | 1,833 writes in doubt were seen, each whole and once. 11,253 were answered after their client had been away | Held |
| `erased` comes only where the guarantees allow it, and leaves nothing | 1,521 such answers. The 111 that had to change a disk table were one-shots around the drop of a memory table | Held |
| A lost answer is reported later, with its result | | Held, but for **finding 2** |
| Any client can read the rows that it is given | | **Broken, and fixed**: finding 1 |
| `unknown` comes only at the deadline; a call ends by its deadline | 5,344 such answers. Only calls over 3 s late were flagged | The first held. **Finding 3** |
| Old locks never commit | Lock holders across 11 new registrations, judged by their reads being true at their commits | Held |
| No starvation, whatever the clocks say | 3,631 transactions took 1.02 attempts on average with every kind of clock, and at most 3 | Held |
| A returning node catches up before it answers; an old or empty disk gives up its vote | 34,346 stale reads on nodes that had restarted. Both old disks said so | Held |
| Indexes match their tables | 164,386 scans, and 25,810 of a unique index | Held |
| A table that is made again starts empty, and its rows have its own layout | 292 definitions and 19 resets, in the run with kills | Held |
| Leases; watches; slow readers | 698 leases; 239,699 events; 50,940 large rows, all whole | Held |
| Data and clients of 0.1.0 work, both ways, and an upgrade resets nothing | Epoch 1 through all three rounds. Checksums of 100,000 rows and their index, from folders and backups | Held |
| Bad input gets a quick error that names the cause, and nothing is lost | 9,559 bad or aborting steps after good writes, under faults. Twelve bad HTTP requests. A backup cut short (`433a7cd`) | Held |
| Defaults are safe | No start beyond loopback without TLS, or on a folder that is foreign or in use. No restore over other files (`433a7cd`) | Held |
| Progress | Commits resumed after each fault, and no call of the wave failed | Held |

### Findings

**1. A client that connected in the middle of a reset might never be told of the tables.** A surviving node has no schema between clearing its tables and the new epoch's first
entry, and did not announce again a revision that it had announced before. A client with no other source then got an `IllegalStateException` for its rows until the
schema next changed. Two reads showed it. The code is as old as 0.1.0. It is fixed in `4957eed`, and `ResetRacesTest` fails without the fix.

**2. The rows of a late answer cannot be read if their table came and went unseen.** A client hears nothing while a table is made, its own put commits there, and the table is dropped.
It asks again and learns that the call committed, but nothing has the definition any more, so `db.put` throws. It is not fixed. The exception now says that the call
succeeded, and [the manual](../docs/transactions.md#errors) states the limit.

**3. With over 1,000 clients in one process, calls can end seconds after their deadlines.** After 2 s with no replies from any node, four calls ended 3.0 to 3.4 s late, with true outcomes.
A repeat on `4957eed` gave 2.0 s. Every client had dialled every seat, from 3,500 sockets to 11,000, and the eight event threads that they share were
connecting and decoding a schema for each. It is not fixed.

### Other alarms

| alarm | cause |
| --- | --- |
| Doubled effects, and refused writes seen, in upgrade runs | All came from the reset that 0.1.0 served. Each call had made and deleted a disk row, or used a table that was now on disk. The reset that the new build served had none |
| Needless `erased` in upgrade runs | Only interactive transactions of the old client |
| Starvation in upgrade runs | Only clients whose clocks were ahead, as under 0.1.0 alone. It was not matched call by call to the lock manager's build |
| `BrokerTest` hung once in the build | A racer waited without limit in Paho's `connect`, whose socket and threads were gone. The cluster was ready, with six rows for six devices |

### The earlier check

It ran from `5b9cef6` to `78ee608` with another second recorder: six runs on nine machines at full load, `faults all`, two half hours of `churn`, and upgrades.
It found no wrong answer. It also covered real full disks, silent seats declared lost, cold disk rows, range locks, a read replica, rights, full memory, `recover`,
and the memory bound (1,909 MB at most). Both of its findings are now seen to be fixed:

| finding | 0.1.0 | now |
| --- | --- | --- |
| A mixed interactive transaction that must change a disk table could be `erased` | 14 in five resets | None with the new client |
| A client whose wall clock was ahead could starve | Up to 102 attempts, and failure after 40 s | At most 3 attempts |

### Checks that are weaker than they look

- A run passes with skipped scenarios (none here), and with answers that the wave counts as unchecked (at most 623 here).
- A node counts as down until it is seen ready, which can excuse a reset. Scenarios close that gap by stating the epoch; `--connect` does not.
- In the runner, one delete in doubt excuses any number of unexplained deletes of that row in a watch.
- Runs like these miss rare defects. Finding 1 showed in one run, and an earlier check passed over a doubled effect that the simulator found once in 101,000 seeds.

### Not checked

- What only the earlier check covered, above, and tables larger than memory.
- Seat changes, silent seats, nodes' clock jumps, and damaged, full or hung disks had only the runner as judge, on one machine.
- Transactions over HTTP during faults; TLS across machines or on saturated links; certificate renewal; mirrors and the recipes; most of the [limits](../docs/limits.md).
- Whether each `unique_violation` was deserved. No watch had a `gap`.
- That a returning node does not *vote* early is invisible to clients. Only its effects and its log were seen.
