# The recorded check of 0.8.0

The project's own fault runner was written by the authors of what it checks. So each release is also checked from outside. Separate recorders use only the public client, HTTP,
the command line and MQTT. They write down what they send and get back under faults, and separate checkers judge that against the [promises](../docs/guarantees.md).
They share no code with `testing/`, and are not part of the repository.

Earlier records never passed 11,000 commits a second, and had no zones. So they could not reach most of what 0.8.0 has changed.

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

## What was not checked

- The standby, the audit trail, management for tenants, bans, kicks, limits and topic permissions. Stored sessions, Artemis and RabbitMQ.
- Any credential but root. Upgrades. Power cuts, bad disks, wrong clocks, eras, changes of seats and compression were tried only at low rates.
- Whether a writer's token compares with a watcher's version after a reset. That is an [open bug](bugs/a-moved-chain-and-its-watcher-disagree.md).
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
| `BucketRacesTest`, `HashIndexTest` | They assert as much, but their chosen hashes now go only into tables with groups. These races and bunched hashes no longer reach a table that is hashed on whole keys |
| `ActivityPartsTest` | Its bound of 512 characters now holds only for refusals. What was done may have 40,000, by design |
| `HotRowTest` | No. With 300 flushes for 150, it passed even when no commit waited for another. A new case at 10,000 commits a second fails then |
| `WakeUpsTest` | No, and it is not restored. It allows a mean of 1,000, where each second once had to be under 950. A follower now wakes about 860 and 1,010 times in alternate seconds, and up to 1,200 after a pause of the lock manager. So both cases pass partly by their timing |
