# The recorded check of release 0.6.0

Clients recorded what they sent and got back while nodes failed, and checkers compared that record with the promises. The first recorders and checkers were written apart from the product, for release 0.5.0, and are not in this repository.
**They found no lost write and no wrong answer in 11 runs with 518 faults.** Their one objection was [a known exit code](#the-objection).
[Two later runs](#the-check-of-4ba22eee) include one with nine seats and TLS.
[The recorders in this repository](#the-recorders-in-this-repository) came last. **They found a kick that was undone**, which is fixed. The page ends with [each promise and its checker](#the-promises-and-their-checkers).

## Method

Five seats, a read replica and two spare hosts ran with `--memory 1g`, each in a network namespace of its own. They shared eight cores with the recorders, and usually with other work, so a JVM could take 14 s to start.
The disks were in memory, with 1 ms added to each flush. A power cut was simulated by cutting each write-ahead log back to its last flush.

Up to three random faults were under way at once: kills, planned stops, pauses, cuts, loss of packets, power cuts, changes of seats, wrong clocks, and wiped, old, full, slow or hung disks. Every 50 s all were healed, and the cluster had to recover by itself.
Between those rounds came faults that lasted, the first of them the death of a bare majority. Random programs were offered at 2,000 a second, beside the other recorders.

## Runs

A *light* run gave the nodes only the quick compiler, and `--silence-ms 1000`. A recovery lasts from the healing until every node is ready and a write commits.

| seed | commit | disks | seconds | faults | resets | longest recovery | programs replayed | watched changes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 601 | `7ef492e8` | strict | 130 | 43 | 2 | 7.3 s | 119,061 | 18,992 |
| 602, light | `486784a6` | trusted | 130 | 41 | 2 | 16.7 s | 223,839 | 36,093 |
| 603, light | `48751dac` | strict | 240 | 75 | 6 | 20.3 s | 190,959 | 54,090 |
| 604 | `9e006871` | strict | 180 | 49 | 3 | 25.8 s | 273,387 | 57,447 |
| 605, light | `2a54a914` | trusted | 150 | 53 | 5 | 23.1 s | 248,100 | 74,421 |
| 606 | `320afa68` | trusted | 110 | 39 | 2 | 19.6 s | 229,353 | 65,051 |
| 607 | `1e0b8df1` | strict | 125 | 44 | 6 | 1.1 s | 89,498 | 16,658 |
| 608 | `be5658f9` | trusted | 130 | 23 | 2 | 38.7 s | 158,098 | 19,744 |

The first two also had the change of `43bde576`. Seeds from 604 on have the standby connections of clients, and those from 607 on have the logs' beats.

| record | judged in those eight runs |
| --- | --- |
| Random programs, run again on plain maps | 1,532,295 |
| Appends to lists, and reads of them | 74,115 |
| Interactive commits | 15,423 |
| Answers with leases and times to live, while columns and indexes change | 97,260 |
| Idempotency keys | 24,611 |
| Unknown outcomes over HTTP | 104 without a key, each with status 500; 3,225 with a key, each with 503 |
| Watches | 2,007, of which a drop ended 422 |
| Look-ups in mirrors | 280,803 |
| Admissions of the registry | 10,721 |

The place of a commit that a reset erased cannot be known, so 89,707 programs and 208 interactive commits near resets were not replayed. In seed 603, 24 flaws were planted in the record, and each was caught.

## Later runs

The same check ran again after the work on [coming back](coming-back.md), and had no objection. Near resets, 70,546 programs could not be replayed. Seed 702 also checked three backups.

| seed | commit | disks | seconds | faults | resets | longest recovery | programs replayed | watched changes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 701 | `85b0d9ea` | strict | 160 | 62 | 3 | 10.2 s | 198,576 | 37,611 |
| 702 | `3d129930` | trusted | 160 | 41 | 2 | 19.2 s | 248,436 | 52,710 |
| 703 | `841ff440` | strict | 130 | 48 | 3 | 15.1 s | 168,308 | 34,801 |

Its tables are small, so the sliced copy had a run of its own, on `3d129930`. Five seats held 650,000 memory rows, most in hashed tables, while others were rewritten.
Three times a seat was restarted, and another was killed during its copy. Afterwards `verify` found all seats the same, and an export had every imported row.

## The objection

In seed 601 a node got SIGTERM about 15 ms after it was started, and died of the signal where it should have exited with 0. That is [a known issue](bugs/early-sigterm-exits-with-143.md). The check was left as it is, so that run counts as failed.

## What changed in the check

| change | kind |
| --- | --- |
| An interactive answer may no longer lack a column that was added during the call, and a keyed repeat may no longer have later columns | Stricter |
| No gap or reset may take a watch past the drop of its table | Stricter |
| Each HTTP status of one recorder must fit its error, and a flaw is planted for that | Stricter |
| After a bare majority dies and one node returns, the strict policy must commit nothing for 6 s and name the absent seats. It must then reset once they are back, or after `seats lost`, which seed 604 ran. With `--trust-disks` it must reset unaided, as in 0.5.0 | The new promise |
| An epoch may jump once for each `seats lost`. No run gave that command before | The new promise |
| An erased call belongs to the last epoch that was seen before its error's, and not to that number less one | A mistake of the checker, since epochs skip. The [last check of 0.5.0](last-check-0.5.md) made the same change |

## Not checked

- Nine seats, the brief's rate, real disks, TLS, credentials, upgrades and the Artemis plugin.
- How late a lease may end. Its row was seen up to 20 s after its time, which was not traced.
- Why the longest recoveries took so long. Only that of seed 604 was traced, mostly to a slow start of the JVM.

## The check of `4ba22eee`

This commit has read-ahead, work stealing, the memory log's ring, the change log and the registry without notices. It had two runs, each on eight cores of a shared machine. **Neither had the brief's rate, or the agent.**

**Run A** had nine seats with TLS and the root token. It used the runner of this repository, which gained `--tls` for it:

```text
./twinlog faults kill-lock-manager cut-off-lock-manager power-loss churn --seconds 30 --fresh-ids --tls --rate 5000 --devices 30000
```

None of the wave's 509,747 transactions failed or was wrong, and the 6,030 recorded ones had no anomaly. The seed was 91593377645477.

| fault | longest time with no commit |
| --- | --- |
| The lock manager is killed | 0.25 s |
| It is cut off from the other nodes | 0.50 s |
| Five of nine are killed and restarted, while two survivors are stale | 12.3 s, and one reset |
| Churn for 41 s, with a follower's restart | 0.24 s; 0.35 s on disk |

**Run B** was the check above, with seed 801: five seats, strict disks, no TLS, 100 s, 24 faults and 3 resets. The longest recovery took 3.6 s. It replayed 112,050 programs, and could not replay 17,953 near resets.

**Run B counts as failed, for two objections to one commit.** A mixed transaction was acknowledged at 3.17467, under a millisecond before a majority was killed. The watches gave its disk change after the outage, at a position above 2<sup>62</sup> of the same epoch.
The checker is older than the change log, and missed the change at the first version and its cause at the second. The record was then read by hand. Each of the five watches that covered the row gave the change once, with the right values, before the reset. None had passed 3.17467 without it.
The manual [allows that move](../docs/guarantees.md#watches), and now also says that the writer may have been told the earlier version. The checker was not changed, and the run was not repeated.

### What those two runs showed

The first six are the brief's. [Guarantees](../docs/guarantees.md) has the full wording.

| promise | evidence | result |
| --- | --- | --- |
| Acknowledged disk writes last | The final reads of both runs | Held; no real power cut |
| One serial order, in real time, across both kinds of table | Both histories | Held |
| Memory tables are whole or empty, and stale rows never return | A: five of nine restarted | Held |
| A call is applied whole or not at all, and at most once | A: 1,329 refused and 15 in doubt; and B | Held |
| In a failover at 60,000 a second, old locks never commit | A: 12 of 12 holders were refused | Held **at 5,000 a second** |
| Sustained churn stays within 2 GB a node, and does not pause disk commits | A: at most 787 MB resident, up from 750 MB | **Not shown**: too short and too small |
| All seats hold the same rows | A: 297,537 rows and index entries on nine seats | Held |
| An interactive transaction commits, or throws, only on reads that were true at one moment | B: 1,033 commits and 280 exceptions | Held; whether any read ahead was not counted |
| A keyed request runs at most once, and gets its first answer | B: 2,074 keys | Held |
| Leases and rows never end early, and a lease takes only its own rows | B: 132 leases and 477 expiries | Held. The p99 of lateness in 194 timed expiries was 46 s, outages included, which was not traced |
| A watch gives each change once, in order | B: 21,862 changes on 155 watches | The objection above |
| A watch of a disk table resumes with no gap, and misses nothing at a reset | B: 45 watches, 21 of them resumed, and 21 reports of a reset | No gap |
| A mirror never goes back, and a listing has each lasting row once | B: 18,779 look-ups and 108 listings | Held |
| Columns and indexes change under load | B: 34 changes and 29 builds | Held |
| In the Java registry, no ID stays live twice, and no device is dropped without a rival | B: 680 admissions | Held |
| A full backup shows one moment | B: one backup | Held |
| Commits resume once a majority is up | Every fault of both runs | Held |
| The agent keeps devices through restarts, resets and outages, and no ID stays live twice through it | | Not checked; no recorder uses the agent |
| Brokers' [users, permissions, limits, kicks and sessions](../docs/brokers.md#promises), and the Artemis plugin | | Not checked |
| A credential has only its rights and caps, gets an equal share, and can be revoked | | Not checked |
| A continuous backup restores exactly the point that is asked for, or refuses | | Not checked |
| A watch of several tables; a gap for every watch when seats differ | | Not checked |
| Eras, forks, limits, embedding, import and export, upgrades and alerts | | Not checked |

## The recorders in this repository

The fault runner gained [six recorders](../docs/testing.md#recorded-features), whose checkers follow the manual. Their 27 tests plant flaws in small records.
Watches, mirrors and backups are compared with counters, since a count alone shows a change that is missed or repeated. Client IDs fall idle after some seconds, or later traffic would mend a wrong connection before it is judged.

All these runs had five seats, TLS and credentials, on eight shared cores of a machine at a load of 30 to 100. Those at 500 a second gave every JVM only the quick compiler.
The wave had 300 disk transactions a second in the first three, and 20 or 50 afterwards. **None had the brief's size**, which is `./twinlog faults all --tls`.

| seed | rate | scenarios | result |
| --- | --- | --- | --- |
| 168769927335304 | 3,000 | A failover and a reset | Failed. A resumed disk watch had a gap, and a watch of two tables [passed commits without giving them](bugs/a-backup-passes-a-moved-commit.md). The agents' objections were a mistake of the recorder, which forgot a password's first withdrawal |
| 9844425366402 | 3,000 | A reset and two eras | Failed: 43,644 calls of the wave failed, those shown because too many waited for one lock. It ran out of time before the recorders were judged |
| 41916952325266 | 500 | The same | Failed: the wave's median stayed near 10 s for two minutes. The recorders were not judged |
| 209195770885085 | 500 | The same, and a seat replaced | Failed: three calls of the wave ended with `wrong_epoch` in the second era. The checker also wrongly objected to the second of the two gaps that an era gives |
| 19625636097185 | 500 | Seven, with five resets | Passed |
| 237221544787611 | 500 | Three of the network | **Failed: [a kicked device stayed](bugs/a-kick-is-forgotten-while-a-broker-is-away.md)** |
| 163276314920848 | 500 | 18 of disks and seats, with six resets | Passed, with the fix |
| 81936305185757 | 500 | A reset, and `clock-jumps` | Failed: the clocks left the dates of the runner's certificates. Those now cover every jump |
| 217287353455588 | 500 | Six, with `clock-jumps` and five resets | Passed |
| 245563618699089 | 500 | Seven of sick machines | Failed in `all-narrow`: with every link at 1 Mbit/s, no user could be written for two minutes. It was ended there |
| 55875858004455 | 10,000 | `all-narrow`, `detour`, `new-addresses` | The first passed. In the second a lease of 3 s ended, and in the third a node took over 20 s to be ready. It was ended there |
| 199218711721097 | 500 | `detour` three times, with `keys` alone | Passed |

The slow failures were not traced. The second and third may be one hot disk row with slow commits, and the last a lack of CPU. `all-narrow` sizes its links by the wave alone, so at a low rate it leaves no room for the recorders.

## At full size

Two runs on the final code, 1be3f094, had nine nodes with TLS and credentials, two agents, two million devices and 60,000 transactions a second. **Both count as failed, for [32 calls that missed their deadline](whole-check-0.6.md#every-fault-scenario). No checker found a wrong answer.**

The first, with seed 119551045306457, had 36 scenarios and 15 resets.

| record | judged |
| --- | --- |
| The wave | 89,280,891 transactions |
| The history | 564,632 transactions |
| Watches | 1,203,456 changes. Disk watches had 30 gaps, which the checker allows only at an era or in a new watch at a reset |
| Mirrors; keyed requests | 292,360 look-ups; 13,640 keys |
| The continuous backup | 8 restored points, through 63 restarts |
| Agents | 83,787 admissions and 47,224 refusals, through 90 restarts |
| Credentials | 24,835 calls served and 137,523 denied, with 120 withdrawals |

The second, with seed 207429077197991, had `churn` and four other scenarios. The wave had no wrong answer in 29,796,418 transactions, and `verify`, `watches`, `mirrors` and `keys` passed.
**A time limit then ended it during its fourth restore**, which `backups` reported as a failed restore. Its agents, credentials and history were not judged.

| the brief's failure | result |
| --- | --- |
| The lock manager is killed | No commit for 153 ms. All 6 holders of old locks were refused, and no call failed |
| Five of nine restart | No commit for 5.6 s, one reset, and no call failed |
| Churn for 120 s | At most 1,761 MB resident, up from 1,691 MB in the middle third. Disk commits paused for at most 37 ms. That is too short to show that memory has levelled off |

## The promises and their checkers

The first six are the brief's. A checker is named by its line in the runner's result, and by its classes. The counts are of the two runs with several recorders that passed after the kick's fix: 163276314920848 and 217287353455588.

| promise | checker | judged |
| --- | --- | --- |
| Acknowledged disk writes last | `history`: `Writes`, `Rows` | 35,981 transactions; no real power cut |
| One serial order, in real time, across both kinds of table | `history`: `Orders`, `Cycles` | The same |
| Memory tables are whole or empty, stale rows never return, and no reset lacks a cause | `history`: `Writes`, `Resets` | 11 resets, of five seats |
| A call is applied whole or not at all, and at most once | `history`, `wave` | 3,586 refused and 53 in doubt |
| In a failover at 60,000 a second, old locks never commit | The group `lock-manager`: `LockHolders` | [Above](#at-full-size) |
| Sustained churn stays within 2 GB a node, and does not pause disk commits | `churn` | [Above](#at-full-size) |
| All seats hold the same rows | `verify` | 61,207 rows and index entries |
| A lease never ends early, and takes only its own rows | `history`: `Leases` | Both runs |
| A watch of one table or several gives each change once, in order and in whole transactions. A disk watch misses nothing at a reset | `watches`: `CounterChecker`; `history`: `Watches` | 310,209 changes. There were 37 gaps, each at an era or in a new watch from the last moment of an epoch |
| A mirror never goes back, and knows its age | `mirrors`: `MirrorChecker` | 36,447 look-ups |
| A keyed request runs at most once, and gets its first answer | `keys`: `KeyChecker` | 1,907 keys, in Java and not over HTTP |
| A continuous backup restores exactly the version that is asked for, or refuses | `backups`: `CounterChecker` | 10 restores of one table; 6 refusals beside resets and eras; 26 restarts |
| No wrong user gets in, no ID stays live twice, and no device is dropped without cause, though agents restart | `agents`: `ConnectionChecker` | 23,853 admissions and 23 restarts |
| A kick, or a change of the user, closes the connection. A count equals the connections | The same, and `AgentRecorder` | 1,254 kicked and 2,234 closed for their users; not the limit of 2 s |
| No session outlives a clean start, or is discarded without one | `agents`: `SessionChecker` | 9,346 attempts that met a stored session |
| A credential has only its rights, and a revocation holds on every seat | `credentials`: `AccessChecker` | 4,806 calls served and 26,796 denied; 28 withdrawals |
| Commits resume once a majority is up | The end of every scenario | 24 scenarios |

No recorder in this repository judges rows that expire, changes of columns, topic permissions, refusals at a limit of connections, caps and equal shares, read replicas, HTTP, the Artemis plugin, forks, embedding, import and export, upgrades or alerts.
Those rest on the project's tests, and some on the earlier runs above.
