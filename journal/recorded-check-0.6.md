# The recorded check of release 0.6.0

Clients recorded what they sent and got back while nodes failed, and checkers compared that record with the promises. The recorders and checkers were written apart from the product, for release 0.5.0, and are not in this repository.
**They found no lost write and no wrong answer in 11 runs with 518 faults.** Their one objection was [a known exit code](#the-objection).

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
