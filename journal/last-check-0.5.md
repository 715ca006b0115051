# The last check of release 0.5.0

The code checked is `82bfee4c`, in one run of nine seats. **No acknowledged write was lost, no value was answered wrongly, no call of the wave failed, and no node passed its 2 GiB.**
The check did not pass clean: [one HTTP watch was not told that its table had been dropped](#where-the-judges-objected).

## Method

Nine seats, a read replica and a spare seat ran with TLS, credentials and `--memory 2g`, each in a network namespace of its own. They shared one machine of 32 cores with the load.
The disks were in memory, with 1 ms added to each flush. A power cut was simulated: each write-ahead log was cut back to its last flush, and the count in `/dev/shm` was removed.
The run lasted 514 s. The wave of `twinlog faults --connect` ran at 60,000 a second over 2 million devices, with one class of the runner replaced to give its clients a certificate and a token. The product was unchanged.
Independent recorders ran beside it. Their record was judged twice: by the stock judge, which dates from 0.4.0, and by an adapted one.

| record | judged |
| --- | --- |
| The wave | 36,422,470 transactions: none wrong, none failed |
| The runner's history | 86,947 transactions, no anomaly |
| Appends to lists | 157,728 answers; beside them 22,084 transfers and 31,792 audits |
| Random programs, run again on plain maps | 741,111 |
| Interactive transactions | 46,728 commits and 11,592 exceptions |
| Rows with leases and times to live, while columns and indexes change | 97,999 answers, against 556,730 watched changes |

The place of a commit that a reset erased cannot be known, so 183 programs, 12 commits and 9 exceptions went unjudged. Ten flaws were planted in the record of interactive transactions, keyed requests and expiry, and each was caught. The other plants did not finish in time.

## Faults

The first 150 s had none. Then twenty came in turn, and caused three resets. A pause is the longest time with no commit of the wave.

| fault | pause |
| --- | --- |
| None: **churn** for 150 s | 23 ms; 42 ms on disk |
| **The lock manager is killed**, four times, once with the replica | 0.24 to 0.57 s |
| The lock manager is frozen, twice | 0.72 s |
| **Five lose power**, with the lock manager, and their clocks come back a month ahead | 11.0 s, and a reset |
| **Five followers are killed** at once | 6.4 s, and a reset |
| All nine lose power, five return, and `seats lost` | 12.9 s, and an era. The slowest calls took about 22 s |
| SIGTERM to the lock manager and a follower | 0.43 s |
| Four with the lock manager are cut off; it cannot send; clients cannot reach it | 0.77, 0.64 and 0.63 s |
| It loses 5% of its packets; its disk hangs; three disks are full | 0.25, 0.85 and 0.43 s |
| Two old disks on rebooted machines; a wiped and a damaged disk; two backups | 0.07, 0.14 and 0.04 s |
| A seat is added while the lock manager is frozen, and removed | 0.64 s |

## Promises

| promise | result |
| --- | --- |
| Disk writes last | Held |
| One serial order, in real time | Held |
| Memory tables are whole or empty, and reset only when a majority is lost | Held: three losses, three resets, no stale row |
| Refusals are clean, and nothing is half-applied or applied twice | Held |
| Old locks never commit | Held: 210 attempts outlived their lock manager, and none committed |
| Memory is bounded, and churn does not pause disk commits | Held, **for minutes only**. In the churn the largest node had 1,723 to 1,736 MiB. The run's peak was 1,789 MiB, and the memory log's 403 MiB. No process ran for over 379 s |
| A wait names its seats, and one command ends it; other faults need none | Held |
| Outcomes, deadlines, failed conditions, stale reads and keyed requests | Held |
| Leases and expiry | Held: none early. Expiry was 0.26 s late at the median, and 1.1 s at p99. A leased row was seen up to 3.3 s late |
| Watches | **One of 1,621 missed the drop of its table.** Otherwise held |
| Mirrors, listings, indexes and the registry | Held |
| Answers have the columns of their version | Held, but for the listed cases: 819 keyed repeats lacked a dropped column, 41 stale reads had later names, and 6 interactive answers lacked a column that was added during the call. |
| Rights, revocations and backups | Held |
| Disks are rebuilt, seats change, and nodes hold the same rows | Held: 5,110,282 rows and entries were the same on ten nodes |

## Where the judges objected

| objection | judge | who is wrong, by the manual |
| --- | --- | --- |
| A reset without cause, once | Stock | The judge. It takes the difference of two epochs for the number of resets, and epochs may skip after a power cut or in an era |
| Columns of another moment, 453 times | Stock | The judge. Each is a keyed repeat that lacks a column dropped since, as the manual says |
| A mirror's look-up failed, once | Both | The recorder. It listed a row's columns and then read them by name while one was renamed, and a mirror's rows follow the table |
| An HTTP watch outlived its table, once | Both | **[The product](bugs/a-resumed-watch-misses-a-drop.md).** Its table was dropped and made again, and a reset followed. Resumed with `after`, the watch got `reset` and then the new table's changes, but no `dropped`. The manual lets a reset hide changes, and does not say that it can hide a drop. Seen once, and not repeated |

The adapted judge is looser in three ways: it counts resets and not epoch numbers, finds an erased call's epoch without subtracting one, and allows columns that were added or dropped during a call, or dropped before a keyed repeat.
It is stricter in one: it demands a reset after each lost majority. No check was changed for this run.

## Not checked

- Churn for longer than minutes, 40 GB on disk, real disks and `fsync`, and separate machines.
- Overlapping faults on nine seats. On three, 51 of them gave no wrong value at `bcb93712`.
- Upgrades, embedded nodes, the Artemis plugin, import and export, `recover`, forks, a majority of old disks, certificate renewal, alerts, overload and most limits.
