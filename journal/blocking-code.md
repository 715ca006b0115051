# Blocking code: fewer trips, and a busy row that keeps up

This follows [checked reads](checked-reads.md). The load is the wave as `transact` from 40 brokers, with TLS, on nine nodes.

**Result.** The light load costs 43% of what it did, and 90,000 a second holds. **All three aims are missed.** The runs are of 20 s on a quiet host, with two million devices and default settings.

| | f52f015e | 1e3ba068 | aim |
| --- | --- | --- | --- |
| 7,500 a second, three cores a node, in turns: cores of all nine | 7.01, 6.91, 7.03 | 2.96, 3.00, 2.95 | 2.5 |
| Its p99, ms | 10.2, 9.2, 8.8 | 9.9, 18.0, 9.1 | |
| That of its disk commits | 11, 10, 10 | 26, 26, 26 | |
| 90,000 a second on 32 cores, one run: p99 in each second, ms | | 8 to 12 | |
| 120,000, one run | | 14 to 21 for six seconds, and then rising to 3,200 | 20 |
| 60,000 from a cold start, two runs: p99 is within 50 ms after | | 14 s, 12 s | 10 s |

No call failed and no answer was wrong in the first and last rows. The runs at 90,000 and 120,000 were cut short before the final audit.

At 120,000 the median stays at 4 to 6 ms, but the hottest ID falls behind until its calls fill the driver's limit on open calls. With eight event threads in a trial build, p99 stayed at 11 to 14 ms for 16 s, and that ID still lost a tenth of a second in each.
Its holders' users often change while they wait. [Checks at the grant](#checks-at-the-grant) came after these runs.
After a cold start the median is back under 11 ms within 7 or 8 s. The rest of the time is probably that ID's backlog.

## The roofline

**Processor time goes with messages.** At 7,500 a second each broker makes one call every 1.4 ms, so no write to a socket carries two. A node pays about 50 µs for a read that arrives alone, and runs it in 6 of those.
A transaction made 3.8 trips. The log and the disks cost a follower about 0.15 of a core and the lock manager 0.4, whatever the calls are.
That is 1.6 cores before the first call, and 0.4 more for each trip. A function cannot have fewer trips than it has reads with new keys, plus its commit. For the wave that is 2.7, so the floor is about 2.6 cores unless beats grow longer.

**A busy row goes with latency.** A function sees only committed rows, so each writer of a row costs a round of the log and a trip to its client. At 120,000 a second the hottest ID has 385 admissions a second, which allows 2.6 ms for each.
Its 210 releases mostly come too late, and need no turn at all.

## What was built

| change | why |
| --- | --- |
| `ReadAhead` learns that a get is usually followed by a read whose values are all in the row that it found. Both then go in one program | The user's permission and the old owner's subscriptions need no trip. The second of those was made while the busy row was locked |
| Clients that read little all use the lock manager's likely successor (`ReadShare`) | They are connected to it anyway. Only one follower then compiles the path of a call, caches disk rows and wakes for reads. Each client keeps to its share of 30,000 reads a second, and otherwise uses its own node, so no node has to send clients away |
| Beats stop only for calls that wait for a disk commit's locks. A transaction's first lock and its commit keep to the beat, unless it is in a queue | With one busy row somebody always waits, so neither log had a beat |
| A short second attempt of a busy client reads from the lock manager | A follower's current read adds two entries to the log |
| A function that queued for a row and wrote nothing makes its second attempts without the lock, for 5 s | Late releases took a third of the row's turns |
| When a turn takes over 50 ms, a client queues one transaction at a time | A busy user changes during a long wait. Each such failure wasted a turn, which made the waits longer |

Reading ahead changes no promise. The function gets the result only if it asks for the same read with the same values, and the commit checks it like any other.
If the joined read fails, or takes half of the time that is left, the read that was asked for is made alone. With the lock of a busy row only memory tables are read ahead, since a disk may hang.

Second attempts had also been how a client found that its follower was cut off. It now leaves a node whose answers are a second behind the lock manager's.

## What each gains

One run at 7,500 a second, on three cores a node, switched the first two every 4 s. The host was busy, and the nodes were still compiling at first.

| | cores of nine nodes, in the order of the turns | p50, ms |
| --- | --- | --- |
| Neither | 6.2, 5.1 | 3.2, 3.3 |
| Reading ahead | 5.2, 4.0 | 3.0, 2.6 |
| That, and one follower | 3.4, 3.4, 2.7, 3.2 | 2.4 to 2.7 |

The hottest ID was studied in the simulator, with three nodes, 40 clients and its share of 120,000 a second. A message takes a random time of up to the one shown. The figures are admissions a second in runs of 4 or 5 s, and "all" means that it kept up.

| each on top of the last | 0.5 ms | 0.7 ms | 1 ms | 1.3 ms | 1.8 ms |
| --- | --- | --- | --- | --- | --- |
| As it was | all | 187 | 125 | | |
| Reading ahead | | all | 167 | 123 | |
| Futile functions keep out, and the queue leaves the beats on | | all | 236 | 153 | |
| Slow turns go one at a time, with their earlier reads checked at the grant. First locks and commits keep to the beat | | | 365 | 252 | 132 |
| Second attempts read from the lock manager | | | all | 287 | 126 |
| A backlog does not call futile functions back in. Without that, this longer run gave 136 | | | | | 197 |

The check at the grant was then removed. Without it the 287 is 230, and the 197 is 158. Without the limit of one at a time, the 197 was 96. Fewer entries help the row because only two small ones may be on their way, and the holder's had to wait for a place.

## Checks at the grant

A part can now lock one step alone. The waiter's earlier reads travel with it, and are checked without locks each time that it is woken. One whose user has changed fails there, and the row goes straight to the next.
The same simulation was run again on cfc82b9d, one run of 4 s for each figure. 385 admissions a second are offered.

| each on top of the last | 1 ms | 1.3 ms | 1.8 ms | p50 / p99 at 1 ms |
| --- | --- | --- | --- | --- |
| Before | 328 | 233 | 158 | 571 / 1,972 ms |
| The check, and no reading ahead in third attempts | 376 | 291 | 191 | 183 / 1,311 |
| A failed check joins the queue again, up to four times, before it locks everything | 383 | 316 | 223 | 51 / 431 |

An attempt that locks everything keeps its first age, so it wounds the holder and wastes a turn. That is why the last row gains.

The check did not make the two older remedies needless. At 1.8 ms the 223 fell to 207 without running again after a long wait in the client, to 181 without going one at a time, and to 170 without both.

Transfers among 2, 10 or 100 rows, from one client or 16, ran at 0.97 to 1.03 times their former rate.

The floor is four messages a turn: two for the log and two for the client. That allows about 385 a second at 1.3 ms and 280 at 1.8, so the row is at four fifths of it. Only showing the next holder an uncommitted row could pass it.

## What lost

| idea | result |
| --- | --- |
| A cache of disk rows in the client | Not built. Busy users are changed as unevenly as they are read. At 7,500 a second a broker reads a table 100 times a second and the table changes 75 times, so 43% of hits would be out of date and cost a whole attempt. At 120,000 it is 4%, but with reading ahead a hit saves only one trip |
| Reads of many threads in one frame: a link holds its calls until its last is answered | At 120,000: about 1.5 cores fewer of 26, and the median rose from 6 to 9.6 ms |
| That, and a blocked caller does not wake the event thread | One core fewer again, with the same median |
| Event threads pass at most every 0.2 ms | The same as those two |
| Five event threads, not 16 | 2.5 cores fewer in the driver, and a median of 11 ms |
| Check the earlier reads as the lock is granted, in slow lines (93948ad5) | A quarter more under overload. But it locks those reads, so one user whose commit waits for a slow disk would hold up the whole row |
| Lock a busy row exclusively, though its function used a plain get | In the simulator, 32 callers moved amounts among 2 to 100 rows. The rate was 0.97 to 1.18 times if all wrote, but 0.74 to 1.01 if four in five only read. It was one line, and has no commit |
| Show the next holder a write before it commits | It would save the round of the log, and break the promise of committed rows |

The four trials on batching were switches in a build that is not in this history, 4 s each in one run. The hottest ID fell behind in all of them.

**A wrong guess.** Reads from the lock manager first seemed to slow the busy row. The cause was a slip that left no holder's answer urgent, which the followers' extra entries had hidden.

**Where the client's time goes.** At 30,000 a second on four crowded cores, the driver took about 63 µs for a blocking transaction. The virtual threads' carriers had 53% of it, and the event threads 33%.
Making programs of the function's steps (`Pieces`) was 10%, and parking, waking and the sockets' system calls over 20%. No other part had 4%. Nothing was changed, and the aim of 200,000 a second within 20 ms is open.

At 40,000 a second, 19 s after its start, the driver's compiler still took 47% of its time. With the nodes' limits on inlining, two overloaded runs took 116 and 101 CPU-seconds, against 133 and 131 beside them. That would be the driver's gain, and what it costs the prepared wave is unknown, so the flags were left.

## Tests

`ReadAheadTest` and `HotRowTest`. One in eight of the simulator's seeds reads ahead too (`LinkedRows`).
