# The final check

An independent check of each promise against what clients sent and got back while real nodes failed.

## Release 0.5.0

[A later run](last-check-0.5.md) repeated this check after the last fixes.

The code checked is `493514b7`, in one run of nine seats. **No committed value was answered wrongly, no acknowledged write was lost, no call of the wave failed, and no node passed its 2 GiB.**
Some answers had [other columns than those of their version](#columns-of-another-moment). Smaller runs before it gave [two findings](#findings-in-050), of which one is fixed.

### How 0.5.0 was checked

Nine seats, a read replica and a spare seat ran with TLS, credentials and `--memory 2g`. They shared one machine of 32 cores with the load, each in a network namespace of its own.
The disks were in memory, with 1 ms added to each flush. A power cut was simulated: each write-ahead log was cut back to its last flush, and the node's count in `/dev/shm` was removed.
The run lasted 433 s. Two judges ran side by side.

- **The runner**, `twinlog faults --connect`, with the wave at 60,000 a second over 2 million devices, IDs that are never reused, and row sizes that drift. One class of the runner was replaced, to give its clients a certificate and a token. The product was unchanged.
- **A second set of recorders and checkers**, which use only the Java client, the registry, HTTP and the command. They are not kept here.

| record | judged |
| --- | --- |
| The wave | 28,070,885 transactions: none wrong, none failed |
| The runner's history | 92,421 transactions, no anomaly |
| Appends to lists, ordered without trust in versions | 164,611 answers; beside them 24,863 transfers and 26,385 audits of a bank and of unique indexes |
| Random programs, run again on plain maps | 591,912 |
| Interactive transactions | 45,728 commits and 11,390 exceptions |
| Rows with leases and times to live, while columns and indexes change | 83,186 answers, against the changes that the watches gave |
| Transactions that rest under locks | 10,056 attempts |

Then 27 flaws were planted in this record, one at a time, and each was caught.
Just before a reset, the place of an erased commit cannot be known. For that reason 50 programs, 6 commits and 15 exceptions went unjudged.

### The faults

The first 130 s had none. Then twenty faults came in turn, each once every node was ready and the wave was back at its rate. They caused 13 failovers and 3 resets.
A pause is the longest time with no commit of the wave.

| fault | pause | all ready after |
| --- | --- | --- |
| None, for 130 s | 17 ms; 28 ms on disk | |
| **The lock manager is killed**, four times, once with the replica | 0.23 to 0.50 s | 10 to 21 s |
| The lock manager is frozen, twice | 0.49 and 0.56 s | 2 s |
| **Five lose power**, with the lock manager, and their clocks come back a month ahead | 8.2 s, and a reset | 6 s |
| **Five followers are killed**, and the lock manager survives | 7.8 s, and a reset | 7 s |
| All nine lose power, and five return. After `seats lost` the other four do | 10.6 s, and an era | 6 s |
| SIGTERM to the lock manager and a follower at once | 0.26 s | 13 s |
| Four with the lock manager are cut off; it cannot send; clients cannot reach it | 0.54 to 0.72 s | 2 to 4 s |
| It loses 5% of its packets; its disk hangs; three disks with its own are full | 0.26, 0.67 and 0.20 s | 2 s |
| Two old disks on rebooted machines; a wiped and a damaged disk | 0.17 and 0.05 s | 16 and 17 s |
| Two backups at once | 0.14 s | |
| A seat is added while the lock manager is frozen, and removed | Not captured; the worst second's p99.9 was 1.7 s | 2 s |

"Ready after" counts from the end of the fault, and was first looked at after 2 s.

### The promises of 0.5.0

The first six rows are the brief's.

| promise | how it was checked | result |
| --- | --- | --- |
| Disk writes last | Every list was read at the end, and every acknowledged keyed or locked write to disk was looked for | Held |
| One serial order, in real time, across tables, ranges and indexes, on any node | All the records above | Held |
| Memory tables are whole or empty. A reset comes when a majority is lost, and only then | Three losses, three resets. No row of an earlier epoch was seen, and no later call was answered in one | Held |
| Refusals are retryable, and nothing is half-applied or applied twice | No write that was refused or abandoned was seen. Of the writes in doubt, 79 were seen, each whole and once | Held |
| Old locks never commit | 259 attempts took a lock before their lock manager was killed or replaced, and tried to commit after that. None committed | Held |
| Memory is bounded, and churn does not pause disk commits | In the four quarters of the calm 130 s, the largest node had 1,739, 1,730, 1,731 and 1,727 MiB resident. The peak of the whole run was 1,851 MiB, and the memory log's 386 MiB | Held, **for minutes only**: no process was watched for over 324 s |
| A wait says what it waits for, and one command ends it | The status named the four seats and the command, which worked at the first try. Other tokens than root then needed `credentials confirm`, as the manual says | Held |
| Progress | Commits resumed after every other fault with no command | Held |
| `unknown` comes only at the deadline, and calls end by theirs | 113 such outcomes, in the record that checks this | Held |
| A function's exception or a failed condition was true at one moment | 11,390 exceptions, and 7,878 checks of failed conditions | Held |
| An attempt that falls silent loses its locks | 21 attempts | Held |
| A stale read has the values of its version | 45,410 reads | Held |
| A keyed request runs at most once, and gets its first answer | 11,137 keys. Some that wrote only memory ran again after a reset, as the manual says | Held |
| A lease lasts its time. Then nothing commits under it, and only its own rows go | 1,025 lives of leases, and 1,428 deletes. The latest row was seen 3.7 s past its time | Held |
| No row expires early, even with five clocks a month ahead, and each goes in the end | 9,744 expiries. Of the 5,664 that were timed, the median was 0.23 s late, and the p99 0.90 s | Held. See finding 2 |
| Watches are complete, ordered and free of repeats, with true old rows and causes | 833,791 changes on 1,267 watches, 197 of them over HTTP. They reported 12 gaps | Held |
| A mirror holds all that is older than its age, and never goes back | 71,310 look-ups | Held |
| A listing has each lasting row once | 1,252 listings | Held |
| Indexes match their tables, and are built under load | 1,212 builds, and 1,705 comparisons | Held |
| Columns change while a table is in use, and answers have the names of their time | 309 changes | Values held. **Names differed in 17 answers**; see below |
| No client ID stays live twice, and no device is dropped without a later rival | 8,370 admissions through three registries | Held |
| Large legal requests stop no node | 73 requests and 34 reads back: added defaults, keys of 8 KB and of 16 columns, rows of 1 MB, scans across fresh deletes | Held, lightly tried |
| A credential has only its rights, and a revoked one stops working | 31 credentials. None of 990 forbidden calls or 480 with a revoked token was served | Held |
| A backup shows one moment | Both were restored to a new node, and compared with the record | Held |
| An empty, old or damaged disk is rebuilt; seats change under load; nodes hold the same rows | `verify` on 5,116,246 rows and index entries, on ten nodes | Held |

### Columns of another moment

The checker used to demand that an answer has exactly the columns of its version, with broad excuses for keyed and interactive calls. It now lets through only these cases, and counts them. None gave a wrong value.

| case | in this run | the manual |
| --- | --- | --- |
| A keyed repeat lacks a column that has been dropped since | 594 | Says so |
| A stale read has the later names that its client knew | 16 | Does not say so, though the client means to |
| An answer shows, with its default, a column that was added during the call, at a later version | 1 | Says only that an addition blocks nothing |
| An interactive or keyed disk transaction lacks a column that was added during the call | 0; 6 in smaller runs | The same |
| An answer lacks a column that was dropped during the call | 0; once in a smaller run, at the call's deadline | Says only that dropped values can no longer be read |

Three more things in the checker were changed. It took the difference of two epochs for the number of resets, and took an erased call's epoch to be one less than its error's. Both are untrue after a power cut or in an era.
A recorder also died when `db.epoch()` threw. The checker now also demands a reset after each lost majority.

### Findings in 0.5.0

| finding | seen | state |
| --- | --- | --- |
| 1. An ordinary answer was read with the names of a later rename. A transaction put `a=1, b=2`, got that row, and saw `a=2, b=1`. It took no fault, only a worker that was one flush late | Four runs of four, up to `03caae81`: 16 of 181,341 calls, while the two columns kept trading names | **Fixed** in `fb04712f`. Then none of 160,428 calls |
| 2. Disk tables expire one after another, a flush each. With one row due in each of 400 tables, the last went 2.2 to 4.1 s late. With all in one table it was 0.2 to 0.55 s | Two runs, up to `03caae81`, on a busy machine | [Fixed](bugs/t4-many-tables-expire-in-turn.md) since |

### Smaller runs

These had five seats, on busy cores.

| commit | run | result |
| --- | --- | --- |
| Up to `e482035d` | The same twenty faults, with TLS, under a wave of 200 a second | No wrong value. Four calls of the wave failed, on starved cores |
| `03caae81` | 82 random overlapping faults in 200 s, without TLS, judged by the unchanged checker | It **failed**, on an epoch that skipped after a power cut, which the manual allows, and on 33 answers of the kinds above. Nothing else |
| `03caae81` | 51 random overlapping faults, with TLS, `1g` and two replicas | No wrong value. A new seat could not start for three minutes, because the check had made no certificate for it. Five memory commits that a reset made `erased` were wrongly flagged, and that rule was corrected |

Three seats of `1g` were also tried, on commits up to `e482035d`, and all held: full memory tables through restarts; leases of 50,000 rows that end in a failover; listings of unordered tables that grow and shrink;
a disk table of some 250 MB against a model, with a replica; and 669,000 disk rows that expire.

### Not checked in 0.5.0

- Churn for longer than minutes, 40 GB on disk, real disks and `fsync`, and separate machines. A simulated power cut leaves the machine's uptime running, so expiry with no seat's uptime to go by was not tried.
- Overlapping faults on nine seats. Upgrades, embedded nodes, the Artemis plugin, import and export, `recover`, forks, a majority of old disks, certificate renewal, alerts, overload and most limits.

### Every fault scenario

The 56 scenarios of `twinlog faults all` ran on 4bee7854, at their own rates, on nine nodes. To save time they ran as three clusters side by side on 32 cores, which is a third of the room that the runner assumes.
The waves made 166.5 million transactions with no wrong answer, the three histories had no anomaly, and `verify` found the nodes alike. Two scenarios failed on time.

| scenario | beside two other clusters | then once more, alone |
| --- | --- | --- |
| `rejecting-firewall`, which allows no commit for 26.5 s | 5 calls passed their 30 s while the backlog drained | Passed |
| `new-addresses`, which gives a node 20 s to be ready | 21.2 s. The two slowest began to copy the memory tables after 6 and 8 s, and the copies took 15 and 13 s | Passed, in 5.5 s |

## Release 0.4.0

The code checked in full is `082acf45`. **No run gave a wrong answer or lost data, and no node passed its 2 GiB.**
The runner nevertheless **failed two of the three runs** on that commit, because calls of the wave waited for more than their 30 s. See [the findings](#findings-in-040).

Two changes of the product came later: the client guards its open transactions with a monitor again (`9b5083db`), and the drill waits while the machine is busy (`23bfb898`). Only the short plan ran with them, by compiling those two classes into the build of `082acf45`. The drill's wait was [then removed](after-a-failover.md#should-the-drill-wait-for-a-machine-with-room). A [longer wait before a hand-over for packet loss](fault-testing.md#the-run-on-040) came after this check.
It gave no wrong answer either, but **far more calls were late**. Its faults began about a minute later than in the other short runs.

### How 0.4.0 was checked

Nine seats, a spare seat and a read replica ran on VMs of 4 cores each, with TLS and credentials. The load came from two more of 8 cores. The network is a tunnel,
which takes about one and a half of the lock manager's cores, and speeds vary between runs. Flat out, the wave alone reached 254,000 transactions a second there. Two judges ran side by side.

- **The runner**, `twinlog faults --connect`, with its wave, recorded workload and checker. It has no option for TLS, so one class was replaced to give its clients a certificate and a token.
- **A second recorder and checker**, written from the manual, which use only the Java client, the registry, HTTP and the command. They are not kept here. Eight clients, with timeouts from 60 ms to 30 s,
  write unique tokens to 108 hot rows of an ordered, an unordered and a disk table. Each table has a plain and a unique index. The checker replays the commits in version order, and every answer must equal that replay.
  Beside them run watches, mirrors, leases, rows that expire, keyed HTTP writes, changes of columns, changes of a token, backups, and four brokers in processes of their own.

Thirty-one faults were planted in the record of the full plan, one at a time, and the second checker caught each. They include an old read, a phantom, half a mixed commit, an undeserved `unique_violation`,
a skipped change, a keyed write that ran twice, an early lease, an old mirror, a backup of two moments, a retired token that was served, and a client ID that was live twice.
Its own first alarm was false: it had misplaced in time a delete whose outcome was unknown. That was corrected before the faults were planted.

| plan | load | faults |
| --- | --- | --- |
| Full, 15 minutes | 60,000 a second over 2 million devices | A rolling upgrade from `b43f1ae`, with that release's client running and a lock manager killed in the middle. Then the lock manager is killed, frozen and stopped, twice during a change of seats. Four partitions, of which one is one way and one cuts off the second recorder. Delay and loss. A wiped, an old, a damaged and three full disks. Three seats and the replica lose power, then five seats, then all. After that only five return, until `twinlog seats lost` has ended the wait |
| Short, 5 minutes | 120,000 a second, nearly half of the highest rate | The lock manager is killed and frozen. Three changes of seats and a partition. Two seats and the replica lose power, and then all |
| Churn, 30 minutes | 60,000 a second, with IDs that are never reused and row sizes that drift | Each minute the lock manager is frozen, a seat or the replica restarts, or a disk is wiped. Three changes of seats. Five seats never restart |
| Storm, 10 minutes | 500 to 5,000 a second | Ten resets, nine changes of seats and some partitions. Between them a node, usually the lock manager, fails every 5 s |
| Disks, 3 minutes | 10,000 a second | One disk is full, then five, then all. Four are damaged, and one is an old copy |

A power cut drops the writes that were not synced, and empties `/dev/shm`. A *late* call missed the wave's deadline of 30 s, and one is enough for the runner to fail the run.

| commit | plan | the wave, with no wrong answer in any run | worst second's p99.9 | the runner's history | second recorder |
| --- | --- | --- | --- | --- | --- |
| `23bfb898` | Short | 31.1 million; **9,762,357 late** | 48 s | 89,847, passed | 781,222 records, passed |
| `082acf45` | Full | 51.1 million; **711,690 late** | 37 s | 203,755, passed | 1,806,960, passed |
| `082acf45` | Short | 36.0 million; **108,832 late** | 32 s | 83,485, passed | 714,873, passed |
| `082acf45` | Churn | 108.7 million | 8 s | 534,475, passed | 4,676,819, passed |
| `d18b79ce` | Disks | 1.9 million | 3 s | 37,730, passed | 411,194, passed |
| `009fb6f6` | Storm, with some full disks | 3.1 million; **23 late** | 34 s | 84,565, passed | 845,683, passed |
| `9402f133` | Short | 36.7 million | 21 s | 87,835, passed | 749,557, passed |
| `a5291eec` | Storm, on VMs of 2 cores | 0.3 million; **34,336 late** | | 27,591, passed | 458,487, passed |
| `c178466c` | Storm, on VMs of 2 cores | 1.8 million; **1,480,793 late** | | 26,841, passed | 461,346, passed |
| `50774584` | Churn | 112.2 million | 7 s | 690,769, passed | 5,301,464, passed |
| `50774584` | Full, but with no damaged or full disk, and all nine return at once | 49.7 million | 22 s | 273,003, passed | 2,082,994, passed |

In the simulator, one of 105,000 new seeds failed on `082acf45`. [The model and the guarantees had left out a limit](simulator.md#an-unknown-outcome-that-was-fair), and no product code changed for it.

### The promises of 0.4.0

Figures are from the second recorder's run of the full plan on `082acf45`, unless a row names the churn. The first six rows are the brief's promises.

| promise | how it was checked | result |
| --- | --- | --- |
| Disk writes last | At the end, every seat and the replica was asked for every hot row. Every acknowledged keyed write to disk was looked for, and so were 2,132 other rows that had to be there | Held |
| One serial order, in real time, across tables, ranges, indexes and counts | 154,859 commits were replayed, beside 52,141 reads, most of them bound to one node | Held |
| Memory tables are whole or empty; a reset comes when a majority is lost, and only then | The replay, and the runner's log of faults: 2 losses, 2 resets | Held |
| All or nothing, at most once; `not_applied` and `erased` leave nothing | 13,303 mixed commits. Of 566 calls that ended as `unknown`, none did so before its deadline. The 282 writes in doubt that were seen were whole, and seen once | Held |
| Old locks never commit | Only by its effects: none of the tokens of 7,081 abandoned attempts was seen | Held |
| Memory is bounded, and churn does not pause disk commits | In the churn, no node had more than 1,938 MiB resident. The five that never restarted peaked at 1,675 to 1,872 MiB in the first ten minutes, and 1,770 to 1,869 in the last. Disk commits paused for over 0.3 s only at the ten freezes, and for at most 0.63 s | Held |
| `db.transact` commits only if all that it read still holds | 44,286 calls that committed | Held |
| A function's exception or a failed condition was true at one moment of its call | 10,383 exceptions, 10,775 `row_exists` and 22,872 `unique_violation`. No commit should have failed | Held |
| A stale read is true of its version, and a replica answers as a seat does | 18,528 stale reads. The replica served 5,948 reads of both kinds, three watches and two mirrors | Held |
| Watches are complete, ordered and free of repeats, with true old rows and causes | 1,253,591 changes on 13 watches. One went over HTTP, and resumed on another node every few seconds | Held |
| A mirror holds all that is older than its age, and never goes back | 135,423 look-ups | Held |
| A lease lasts its TTL; then nothing commits under it, and only its own rows go | 1,053 leases. Away from outages they ended 83 ms late at the median, and 3.8 s at most | Held |
| No row expires early, each goes in the end, and a put with no TTL keeps its row | 25,777 expiries. Away from outages the watcher saw them 0.21 s late at the median. The p99 was 0.31 s in memory and 0.42 s on disk, and the most was 2.0 s | Held. "Normally within 0.3 s" is true of a calm cluster |
| A keyed request runs at most once, and gets its first answer from any node, even a failed condition | 3,932 keys, with 11,764 answers. Three that wrote only memory ran again after a reset, as the manual says | Held |
| Columns are added, renamed and dropped while a table is in use, and dropped values never return | 70 rounds on the hot tables, and 1,476 comparisons of other tables with a model | Held |
| No client ID stays live twice, and no device is dropped without a later rival | 103,540 admissions and 51,723 displacements. An ID was live twice for 3 ms at the median, and for at most 18 s, which is the length of the longest outage. The 3,228 live connections equalled the tables | Held |
| A dead broker's IDs and rows go after its TTL of 3 s | 22 brokers were killed and 10 were paused. Away from outages the IDs were free within 3.6 s, and in the churn within 6.6 s | Held |
| A backup shows one moment, with all that was acknowledged before it began | 14 backups were restored to a new node, and compared with the replay. Three more were refused, since their node was down | Held |
| A credential has only its rights, and a retired token stops working | 7,484 forbidden calls, and 9,464 refusals of a missing, wrong or retired token. None was served. Two clients went on through 18 changes of their token | Held |
| A rolling upgrade keeps the epoch and every row, and the old client works | The replay runs across it. The wave of 0.3.0 ran at 2,000 a second, with no failed call or wrong answer | Held |
| Seats change under load | Three changes, of which two met a failure of the lock manager | Held |
| Nodes hold the same rows | `verify` on 3,244,954 rows and index entries | Held |
| Progress; a wait says what it waits for, and one command ends it | Commits resumed after each fault. The one planned wait ended with `seats lost`, at the second try, as the first came while the nodes were starting | Held, but slowly |

### Findings in 0.4.0

| finding | seen | state |
| --- | --- | --- |
| Under both loads on four cores, the wave stays below its rate for up to 30 s after a failover, and the backlog takes a minute or more to drain. If another fault comes meanwhile, calls pass their deadline | The full and short plans; less in the churn. The full plan's late calls came when the upgrade had four lock managers in 42 s, and after the last power cut | **Open.** Both plans passed on earlier commits and failed on `082acf45`. The short plan was worse still on `23bfb898`, where the wave never caught up after the first kill. Each is one run, the full plan had grown, and the machines vary, so a regression is possible but not shown. [Without the second recorder](after-a-failover.md) the slump was not seen |
| `twinlog backup` exited with 1, and not with 4, when the lock manager did not answer | Twice | Fixed in `9402f133` |
| It still exits with 1 if every node goes down while it runs, and then names each address twice | Once. Another exit with 1, on `23bfb898`, was not traced | Open |
| A node that became the lock manager logged `Bad file descriptor`, with a stack trace. The drill's end is the likely cause | On `009fb6f6` and `d18b79ce` | Not seen since `7e979501` |
| If `seats lost` leaves out a removed seat that a rebooted node still lists, the command says only that the disk log has no leader. The log names the seat | Once | Not checked again |
| A removed seat that keeps running calls a newer token unknown. That error is not retryable | Only on reads that were bound to it | Open. The manual says this of a node that is cut off |

Earlier checks of this release, from `ea582f32` to `295d0687`, found six faults that are now fixed.

| finding | seen | fixed in |
| --- | --- | --- |
| After a reset, the retry of a keyed disk write got another version than its first answer. It ran once | Twice on real nodes | `ae631019` |
| A closed broker's admission had failed, but ran later and displaced a newer connection | 6 seeds, such as 7118000981 on `ea582f32` | `7da3b861` |
| A client's call was never answered while removed nodes kept running | 2 seeds, such as 7113000388 on `ea582f32` | `be8db1df` |
| A founder that lost its disk during the founding founded a second cluster | 2 seeds, such as 7117004596 on `ea582f32` | `f3991156` |
| A broker put its rows back for ever, and a replica never caught up | 2 seeds, such as 7212007133 on `7b294134` | `295d0687` |
| A rebooted node waited for removed seats, and the command that it named refused them | Seed 7313014308 on `295d0687` | `77e5d2ee` |

### Tests that were changed

Every existing test that changed between `326e222e` and `23bfb898` was read. None was removed. Those not named here are as strict as before, or stricter.

| change | verdict |
| --- | --- |
| `1993df14` lowers `HardInputsTest`'s least room for tables from 1,250 to 1,175 MiB | **Loosened without right.** The figure was a requirement, and not a record of the code. Keeping the process within its memory rightly came first, and the target is now [listed as missed](targets-0.4.md) |
| `679d1de2` raised the Artemis test's timeout from 5 to 60 s, with no reason given | Undone in `c178466c` |
| `679d1de2` also replaces a test of `RegistryTest` | It checks more cases, but with one seed instead of four. It no longer asserts that a closed broker's admission fails within its timeout |
| `8cb4e537` lets the simulator's model accept `unknown` once a node has dropped records for lack of room | Looser, with right: the limits of 0.3.0 already said so. It is wider than it need be, since one drop excuses every client for the rest of that run |
| `77e5d2ee` lets the simulated operator declare removed seats lost | Right. The operator now does what the status asks for |
| `599aa024` adds a case to `FlowTest`, and `5c42f7dc` makes the crowd wait for its callers | Neither weakens an assertion |

### Not checked in 0.4.0

- The limits and the rules of overload, full memory tables, and that no call begins after its deadline.
- On separate machines: hung disks, middleboxes, clock jumps, the renewal of certificates, `--disk-restored` and `recover`.
- Disk tables of 40 GB, a real LAN, embedding and the Artemis plugin.
- A restore to several seats, or under faults. Each backup was restored to one node with no credentials, and only two of its disk tables were compared.
- By the second recorder: keyed requests that change the schema, index builds under load, listings of many pages, and leases that renew themselves, other than the brokers'. None of its watches had a `gap`.
- The registry's tables were compared with the live connections only at the end.
- A write in doubt that no watch saw may excuse an answer about its own rows. That happened to 7 answers in the full plan, and to at most 119 in a storm.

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
