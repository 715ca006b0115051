# The recorded check of release 0.6.0

Clients recorded what they sent and got back while nodes failed, and checkers compared that record with the promises. The recorders and checkers were written apart from the product, for release 0.5.0, and are not in this repository.
**They found no lost write and no wrong answer in 11 runs with 518 faults.** Their one objection was [a known exit code](#the-objection).
[Two later runs](#the-check-of-4ba22eee), one with nine seats and TLS, come with the list of promises.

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

### The promises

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
