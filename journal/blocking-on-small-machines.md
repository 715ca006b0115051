# Blocking code on small machines: where it ends

This follows [blocking code](blocking-code.md). The aim was twice the rate of 0.8.0 within a p99 of 20 ms, and at least 60,000 a second. **0.8.0 already holds about 60,000, and nothing that was tried raised it by enough to keep.**

## Where the time goes

Nine nodes had three cores each and TLS, on a quiet machine of 32. That leaves five cores for all the brokers. Each step took 3 to 6 s, after 16 s or more at lower rates, and no answer was wrong. Each row is one run.

| p99 in ms, at so many a second | 45,000 | 60,000 | 75,000 | 90,000 | flat out |
| --- | --- | --- | --- | --- | --- |
| 40 brokers. The host took 1 to 2% | 16 at 40,000 | 32 | 62, behind | Behind | 69,000 |
| The same on another host, with 500,000 devices | 17 | 45, in the first step | 21 | Behind | |
| Nine brokers | 10 at 40,000 | 11 | 18 | 64 | 88,000 |
| 40 brokers, and no busy client IDs | 12 | 15 | 17 | 29 | 106,000 |

A further run of 40 brokers with 300,000 devices had 19 ms at 70,000.

The nodes are not the limit. The lock manager used 2.0 to 2.4 of its cores, and a follower under one. Two things are.

**The brokers' processors.** They used 4.5 to 4.9 of their five cores from 40,000 a second on. A transaction costs them 46 µs flat out, so five cores end at 106,000, where twice today's rate would need 35 µs.

| part, at 70,000 a second | share |
| --- | --- |
| Writes to sockets, which on loopback include the receiver's kernel work, and wake-ups of the event threads | 23% |
| The rest of the event threads | About 30% |
| The virtual threads | 45% |

Flat out, encoding each piece to find its shape is 10%, and thawing and parking the threads 12%. No other part has 4%. A transaction allocates about 26 KB, and no one place more than 8% of that.

**The hottest client ID.** Each of its admissions needs a round of the log and a trip through a broker, which takes about 4 ms while the brokers wait for their cores. At 75,000 a second that is all the time that there is.
Past it the ID falls behind, and the brokers' processors are no longer full.

## What lost

"Try gathering a busy client's calls for a millisecond": a link that is owed an answer holds its next calls, and a blocked caller does not wake the event thread. Calls that take or hold locks go at once. It was switched every 3 s within one run.

| p99 in ms | as it is | gathering for 1 ms | for 3 ms | only no wake-up |
| --- | --- | --- | --- | --- |
| 40 brokers, 75,000 a second | 20.8 | 17.4 | 18.4 | 20.5 |
| Nine brokers, 90,000 | 17.3 | 14.6 | 13.0 | 14.1 |
| 40 brokers, 90,000 offered: committed | 75,700 | 82,000 | 80,900 | 78,700 |

A full event thread gathers calls by itself, so the gain is under a tenth of the rate, and the hottest ID fell behind at the same step. It would also delay prepared calls and small pools of threads, so it was removed.

Other transactions than the wave's were not timed, since the client did not change.
