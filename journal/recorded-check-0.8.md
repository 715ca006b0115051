# The recorded check of 0.8.0

The project's own fault runner was written by the authors of what it checks. So each release is also checked from outside. Separate recorders use only the public client, HTTP,
the command line and MQTT. They write down what they send and get back under faults, and separate checkers judge that against the [promises](../docs/guarantees.md).
They share no code with `testing/`, and are not part of the repository.

Earlier records never passed 11,000 commits a second, and had no zones. So they could not reach most of what 0.8.0 has changed.
The check was made twice, with different recorders. [The second](#the-second-check) has the final code, the standby and the audit trail.

## The set-up

Nine seats and two read replicas ran on one machine of 32 cores, each in a network namespace, with `--memory 2g --workers 3`, TLS and the root token.
They stood in three racks. A switch in user space held each frame between racks for 1.6 ms, so the nodes' own TCP saw the delay and the stalls. The clients were in one of the racks.
The disks were in memory, and each flush was made to take 1 ms.

| recorder | does | is judged by |
| --- | --- | --- |
| Flood | 80,000 writes of two rows a second, 300 of them on disk or mixed. Each returns what it replaced. Every node is asked for the rows that were last acknowledged, and one watch has every change in memory | A replay in the order of the versions, and real time |
| Lists | Appends, a bank, unique indexes and leases, with short and long timeouts | A search for a cycle, which does not trust the versions |
| Programs | Random programs with scans and indexes, interactive transactions, keyed requests, expiry, listings, mirrors and the registry | Replays on plain maps |
| Busy rows | Chains of writers on 24 disk rows, with failing conditions, fencing tokens, and watches from cursors | One history that explains every answer, failure and watch |
| Change log | Watches of one table and of several that resume over Java and HTTP. A continuous backup, which is restored to several points | The writers' answers |
| Sweeps | Leases of up to 12,000 rows end, while rows are taken over and written under them | What is left on any node, by key and by index, and what a watch was told |
| Topics | Scans by topic, watches that begin with the present rows or cover two memory tables, and passes over a mirror | A matcher of its own, and plain scans |
| Bulk | Batches of disk rows, enough for flushes and merges | A model of each table |
| Hashed | Hashed memory tables grow and shrink, with keys and rows of many sizes. It came after the first record, and Flood's keys then changed from numbers to text | A model of each table |
| Brokers | 100 CONNECTs a second contend for 400 client IDs on three Aedes brokers with agents, while passwords change | Who was admitted, refused and closed, and the list of devices |

## The records

| commit | cluster | faults | judged | result |
| --- | --- | --- | --- | --- |
| 7a1a78265 | As above, for 173 s | 24, with one reset | 13.2 million of Flood's commits, a mean of 76,000 a second. 152 of the seconds had 60,000 or more. 692,000 current reads, 26 million watched changes, a million swept rows, 12,600 admissions and six restores | Every checked promise held |
| 7a1a78265 | Three seats and a replica, at a low rate, for 150 s | 42, with 13 resets. Mostly power cuts, old disks and kills | 194,000 bulk rows, 53,000 commits of busy rows, and nine restores | Three watches from plain versions got the [known gap](bugs/a-plain-version-gets-a-gap-at-a-reset.md). None from a cursor did |
| 406e8b62b | The same, for 130 s | 33, with four resets. Also full, hung and wiped disks | 58,000 bulk rows, in the log's new files for large entries | The same: three known gaps |
| 406e8b62b | Five seats with `--delivery compressed`, short of CPU, while tables changed | 30 of many kinds, with four resets | 244,000 commits. In half of the seconds almost nothing committed | Every checked promise held |
| be3018a44 | Three seats, for 65 s | Seven, with one reset | 341,000 commits, and 150,000 writes of hashed rows | Every checked promise held |
| 705f6d569 | Three seats and a replica, for 127 s, while tables changed | 15, with a change of seats and an era | 124,000 commits | Every checked promise held. Bulk complained of the gap at the era, which the manual allows |
| 8fd4ef99b | Three seats, for 76 s, with the new sweep of leases | Ten kills and pauses | 314,000 commits, 133,000 programs and 83,000 swept rows | Every checked promise held |
| bed521822 | Three seats on eight cores, for 85 s | Nine, with one reset | 5.4 million commits, a mean of 63,000 a second. 103,000 current reads and 439,000 swept rows | Every checked promise held |
| 90670b811 | Five seats, with every recorder, for 99 s | 12, with a power cut of all and a wiped disk | 268,000 commits, 3,800 admissions and six restores | Every checked promise held |

The first had pauses of the lock manager around the 175 ms of a failover, one-way cuts, a lock manager that kept a minority and all clients, a cut rack, stalling links, loss, slow disks, kills, and five seats killed at once.
Of 64 samples of a second, 17 had rotation and 46 had direct delivery. The links' counters show that this was by rack: the lock manager sent four or five copies, and followers passed them on.

A power cut drops what was not flushed, but undoes no rename.

**The checkers can fail.** Of 56 flaws that were planted in the first record, each was found. They include a lost write, a stale read, a skipped change, a wrong restore and an ID that is live twice.
Sweeps, Topics and Bulk judge as they go, and each failed when it was given a wrong expectation.

## What those records did not check

- The standby, the audit trail, management for tenants, bans, kicks, limits and topic permissions. Stored sessions, Artemis and RabbitMQ.
- Any credential but root. Upgrades. Power cuts, bad disks, wrong clocks, eras, changes of seats and compression were tried only at low rates.
- Whether a writer's token compares with a watcher's version after a reset. That was then an [open bug](bugs/a-moved-chain-and-its-watcher-disagree.md).
- The bound on memory, and the limits of size. No run was long.
- Nine seats at the full rate on any commit after the first. The later changes to keys, to the sweep and to the disk log's files have had only the smaller records.
- Speed. The machine also ran the clients and the switch.

## Finds

No record showed a new bug. Reading the code showed one, which the simulator then reproduced: [a wrong counter of ids passed the schema's poll](bugs/a-wrong-next-id-passes-the-poll.md).

The first verdict on the busy rows named 158,000 wrong answers. The checker had been given another set of programs than the recorder, and passed with the right one.

## The tests that were changed since 0.7.0

| test | as strict as before? |
| --- | --- |
| `CollapseTest`, `DeliveryTest`, `ProbesTest`, `OutgoingPeerTest`, `ContinuousBackupTest` | Yes. They have new cases, signatures or waits for a state |
| `TcpPeerNetworkTest` | It takes the best of ten, so one slow try in ten would pass. It was a known bug before, and `ConnectionTimeoutsTest` now pins the 900 ms exactly |
| `HoldersTest` | Yes. It is deleted, but four of its five cases are in `SessionRuleTest`, whose search of all short histories covers the fifth |
| `RestoreTest` | Yes, for what is left: no cluster runs below level 6 |
| `SurgeDetectorTest` | Deleted with its class. `BackgroundShareTest` tests what replaced it |
| `CounterChecker`, `scripts/test-upgrade` | Stricter: no gap is excused, and `verify` must pass at once. But nodes and clients from before 0.7.0 are now imitated, and not run |
| `ExactlyOnceTest` | It accepts a range of epochs, as the manual does, and now counts the resets |
| `BeatsTest` | Its case of shared flushes now has 20,000 commits a second, not 300, and stricter limits on their waits |
| `StandbyTest` | One case now demands no gap where it demanded one, as the manual promises for a planned switch |
| `MemoryLimitTest` | In bytes, yes. In keys, one case now allows 1% fewer, where it allowed ten fewer, since later records are longer |
| `BucketRacesTest`, `HashIndexTest` | They assert as much, but their chosen hashes now go only into tables with groups. These races and bunched hashes no longer reached a table that is hashed on whole keys. They are [restored](second-reading-0.8.md) |
| `ActivityPartsTest` | Its bound of 512 characters now holds only for refusals. What was done may have 40,000, by design |
| `HotRowTest` | No. With 300 flushes for 150, it passed even when no commit waited for another. A new case at 10,000 commits a second fails then |
| `WakeUpsTest` | No. It has since been [partly restored](second-reading-0.8.md). It allowed a mean of 1,000, where each second once had to be under 950. A follower now wakes about 860 and 1,010 times in alternate seconds, and up to 1,200 after a pause of the lock manager. So both cases passed partly by their timing |

## The second check

Its cluster is as above, but for three things. Frames between the three zones were held for 1 ms each way. The busy rows and the brokers had credentials of their own. The faults came one at a time, from a list.

| recorder | does | is judged by |
| --- | --- | --- |
| Flood | 85,000 writes of two memory rows a second, 300 of them mixed. Reads on every node, and a watch | A replay in the order of the versions, real time, and the disk rows at the end |
| Busy rows | 1,600 writes a second on eight disk counters: plain, mixed, in pairs, with conditions or with keys. Watchers of the disk and the memory table stay open, move on from their cursors, or begin at a writer's | One history. Each token must lie between its neighbours' tokens and the versions that any watcher had. Each read must be of one moment in both tables |
| Audit trail | `audit --follow` throughout, while one credential creates tables and another is refused | Each commit of the busy rows must have one entry with its version, credential and keys. A table and its entry must exist together. The stream and two seats must agree on the commits of the tables that last, and all seats on the actions |
| Brokers | 100 CONNECTs a second for 400 IDs on three Aedes brokers, 150 devices that stay, changes of passwords, and bans | Each admission, refusal and closing must have a cause, and the list of devices must be right at the end |
| Those of 0.7.0 | Lists, programs, interactive and keyed calls, leases, expiry, changes of tables, mirrors, the registry, the change log, and backups that are restored | As above |

| commit | cluster | faults | judged | result |
| --- | --- | --- | --- | --- |
| a5467295 | Three seats and a replica, with every recorder but the brokers, on starved cores, for 59 s | Two, with one reset | 169,000 of Flood's commits. In half of the seconds none | Two keyed calls were [unknown early](#finds-of-the-second-check) |
| a5467295 | Three seats and a replica, judging only busy rows, for 114 s | 23, with 19 resets, mostly under slow flushes | 58,000 commits, of which resets moved 798. 38 watchers began at a moved one's cursor | No disk watch was wrong. The memory watchers disagreed with the writers 120 times, which was the [known bug](bugs/a-moved-chain-and-its-watcher-disagree.md) |
| a5467295 | Nine seats in zones, with Flood and busy rows at low rates, for 59 s | Three, with one reset | 139,000 and 12,000 commits | Every checked promise held |
| 8b872fb3, with a draft of e93bf540 | Three seats and a replica, with busy rows and brokers, for 95 s | 12, with six resets and hung disks | 35,000 commits, of which resets moved 447 | Every checked promise held. No memory watcher had a moved commit |
| dd8d43e3 | Nine seats and two replicas, with every recorder, for 132 s | 15, with two resets | 11.0 million of Flood's commits, a mean of 70,000 a second under the faults. 98 of the seconds had 60,000 or more, and eight had none. 194,000 commits of busy rows, of which 197 were moved. 241,000 audit entries, 12,800 admissions and seven restores | Every checked promise held |
| 26b385ad, the final code | The same, for 191 s | 21, with four resets | 14.4 million of Flood's commits, a mean of 65,700 a second under the faults. 129 of the seconds had 60,000 or more, and 16 had none. 262,000 commits of busy rows, of which 484 were moved. 326,000 audit entries, 16,800 admissions and nine restores | Every checked promise held |

The last had two kills and two pauses of the lock manager, five seats killed at once three times, and a power cut of all. It also had a cut zone, one-way and two-way cuts, cut clients, loss, a planned stop, a wiped disk, a short hang of disks, a smaller power cut, a fault of a replica and a killed backup.
After a reset, Flood took 7 to 16 s to be back at 60,000 a second.

**The checkers can fail.** Each of 74 flaws that were planted in the record of dd8d43e3 was found. They include a lost write, a stale read, a falling token, a skipped change, a wrong credential in the trail and an ID that is live twice.

### The standby

Two sites of three seats stood 20 ms apart, with two links, TLS and the brokers. Flood was offered 2,000 commits a second, and the busy rows 400. Each site also had a reader of its own.
A read at a standby had to show one moment, and all that was older than its `lagMs`. After a forced switch, the commits past the named version had to be in `standby export`, and no earlier one.

| commit | steps | judged | result |
| --- | --- | --- | --- |
| a5467295 | Two planned switches, a forced one after a kill, a forced one after a cut, and killed links | 284,000 commits, and 2,200 reads at a standby or fenced site | Every checked promise held |
| a5467295 | Four planned switches, three of them with flushes of 300 ms, and a forced one. A reset and a failover at each site | 463,000 commits, and 4,300 such reads | Only the known bug of memory watchers. Lasting disk watches had four gaps, each where they lacked a chain's last changes |
| 8b872fb3, with a draft of e93bf540 | Two planned switches, a reset, and a forced switch after a cut | 272,000 commits, and 1,900 such reads | Every checked promise held |
| b4e588e8 | Two planned switches, and a forced one after a kill | 180,000 commits, and 1,600 such reads | Every checked promise held |

All 150 of the devices that stay were connected at the end of each run. Scripted cases also passed for these:

- A repeated key, a time to live and an index that was being built, across two switches. A fence that was taken back, and a forced return.
- A revocation with the link down, with a replica of the standby cut off, and after the standby's disks went back.
- `restore` of marked, continuous and standby's backups. `recover` from a standby, a fenced site and a primary that had just been paired. An old site that is started with the new one's epoch.

The checkers first complained of five things that the manual allows, and were changed:

- A password was changed at an old site that had returned and was not yet fenced, and so was lost.
- A watch got a gap, a reset and a second gap for one loss at a switch.
- Calls with unknown outcomes had committed within every watcher's gap.
- A site's trail kept the entry of a commit that it had discarded.
- The trail's keys of a table went when that was dropped.

### Finds of the second check

No record showed lost data or a wrong row. All finds but the last came from scripted cases, after reading the code.

| find | seen | state |
| --- | --- | --- |
| `standby start --discard` forgot the site's read replica. If that was cut off, `revoke` succeeded while the replica still took the token. It gave its status, but no row | Four runs of four. Without the discard, `revoke` failed as it should | [Fixed](bugs/a-revocation-does-not-wait-for-the-standby.md) in c93a448b: `start` refuses, and `revoke` then fails |
| A `standby start --old-backups` that was refused had already marked the backups. At feature level 6, that leaves release 0.7.0 with none that it can read | Three runs of three. The older release itself was not run | Fixed for level 6 in 84b97a61. [Open](bugs/a-refused-start-marks-backups.md) for other refusals |
| A planned switch gave a gap to a watch that had every change, if flushes took 500 to 700 ms | Five switches of six, and none of eight with flushes of up to 300 ms | [Fixed](bugs/a-slow-disk-gave-a-gap-at-a-planned-switch.md) in dd8d43e3: none of six. With flushes of 600 or 700 ms, five of six switches then [timed out](bugs/a-switch-from-slow-disks-times-out.md) |
| With one silent replica at the standby, `revoke` also named a healthy seat as silent | Two runs of two | [Open](bugs/a-revocation-names-standby-seats-that-obeyed.md) |
| A keyed write with a condition ended as unknown before its deadline, once after 3 s of 30. The [guarantees](../docs/guarantees.md#4-all-or-nothing-at-most-once) do not list that cause. `KeyedCall` answers so for most errors of its look-up, which may be the reason | Twice in one run on starved cores, and not again | [Not reproduced](bugs/keyed-copies-end-unknown-in-a-healthy-cluster.md) |

### What the second check did not cover

- Artemis, RabbitMQ, stored sessions, tenants, kicks, limits and topic permissions. Topics, sweeps of large leases, bulk loads and hashed tables that shrink had only the first check.
- The audit trail's rations, and the trail in backups.
- A standby at a high rate, of nine seats, or with a large first copy.
- Upgrades, changes of seats, old disks, full disks, wrong clocks and eras under load. Faults that overlap.
- The bound on memory, since no run was long. Speed, since the machine also ran the clients and the switch.
