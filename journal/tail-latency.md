# The slowest 1% on three cores

This follows [a thread for each core](thread-per-core.md), which did not find the cause. Nine nodes have three cores each, with TLS, and run the wave on two million devices.
They ran at about 400,000 a second flat out, but three searches for the highest rate with p99 within 10 ms ended at 238,000, 148,000 and 128,000.

## Result

**The search ends at 306,000 to 339,000, which misses the aim of 400,000. 300,000 a second held for five minutes.** [The next entry](after-loading.md) goes on from there.
These searches took turns on one machine of 32 cores, with no failed call and no wrong answer. Each build ran its own load driver, so the driver's gain is not separated.

| three searches each | f52f015e | f7ab8be1 |
| --- | --- | --- |
| The highest rate within 10 ms, thousands a second | 122, 131, 123 | 306, 339, 333 |
| p50 at that rate, ms | 2.8, 2.7, 2.9 | 3.0, 3.6, 3.1 |
| p99 | 9.7, 6.9, 7.3 | 6.1, 9.4, 7.1 |
| p99.9 | 23.5, 17.1, 10.6 | 9.4, 15.8, 12.0 |
| The worst second's p99 | 25.8, 19.2, 10.0 | 8.2, 17.1, 12.1 |
| p99 of disk commits, which is worse | 15, 12, 12 | 28, 30, 28 |
| Seconds that the cores waited for the host | 547, 1, 3 | 4, 4, 5 |

Some step of the second new search met "too many reads are waiting for the disk", though the step that held had no refusal.
The one run of five minutes had a p50 of 2.9 ms, a p99 of 7.0 and a slowest call of 28. A transaction cost the lock manager 7.0 µs, and a follower 2.0 to 2.1.

The earlier searches below took turns on a slow and busy host, where 0.5.0 made at most 141,000 flat out, against its usual 200,000. They show no gain over the three above, which had another host.
No answer was wrong in those that ended.

| three searches each, in thousands a second | f52f015e | 87d0e959 |
| --- | --- | --- |
| The highest rate within 10 ms | Under 1 when cut off, 63, 86 | 113, 174, 140 |
| Flat out, just after loading | 84, 137, 141 | 233, 275, 289 |
| Seconds that the cores waited for the host | 606, 84, 10 | 145, 50, 23 |

On quiet hosts, single searches on trial builds ended at 263,000 before the pinning and 340,000 with it. The second had two collector threads and one batch to a pass, neither of which was kept.
Warm clusters there carried 400,000 a second with a p99 of 8 to 13 ms once pinned, and ran at 520,000 to 700,000 flat out. All of these include other work on the cost of a call, and the driver's second lane.

**What caps the search now is the start.** In all four searches with pinning, every rate that failed did so within about 25 s of loading, and every later one held.
The compilers of the nodes and the driver, the successor's warm-up and the first touch of new memory all fall in that time. Their shares were not measured.

## How it was measured

A trial build (the patch in 28312430) stamped one call in 64 at twelve points, in the driver, the lock manager and the relay. Those stamps were lined up with each JVM's safepoints and deoptimizations, and with the kernel's context switches.
Settings changed every second, in turn, on one cluster. These runs ended before the final audit. Hosts differed a lot, so compare figures only within a row.

| stage, ms | at first, the slowest 2% at 300,000 | later, the slowest 2% at 400,000 | later, the mean at 340,000 |
| --- | --- | --- | --- |
| The driver's lane | 0.4 | 0.3 | 0.2 |
| The client, until it writes | 0.7 | 0.8 | 0.6 |
| In the socket, unread | **4.9** | 0.7 | 0.3 |
| In the worker's queue | **12.1** | 0.3 | 0.1 |
| Its batch runs | 0.4 | 0.2 | 0.1 |
| Until the loop has it, and all before it | 1.9 | 0.7 | 0.2 |
| Until the beat | 0.8 | 1.2 | 0.8 |
| Until the relay has the entry | 1.6 | 0.8 | 0.4 |
| Until the commit | 3.7 | 1.7 | 1.1 |
| Until the worker answers | **2.9** | 0.8 | 0.3 |
| Back to the callback | 0.3 | 0.3 | 0.2 |

## The causes

Slow calls were waiting for one thread of the lock manager. At 300,000 its threads were 72% busy on average, so any stall took about three times its length to work off, and longer on the busiest.

1. **Nine clients do not divide evenly among three threads**, one of which also runs the loop. After a stall one thread had a queue while another slept. Dealing the workers out again takes 100 ms.
2. **The kernel woke two of the threads on one core.** On a noisy host they lost 37 ms a second to each other in waits of over 1 ms, against 21 to the disk log's sender, 14 to the compiler and 8 to handshakes.
3. **The compiler is never done.** It still takes 3 to 4% of a core after a minute, in bursts that halve one thread's speed.
4. **Every five seconds each node made 16 TLS handshakes at once**, to check that it could rejoin.
5. **The search starts cold.** Its first runs come 6 s after loading. A failed run ends within a second or two and is never tried again, and the steps down grow. So it can fall by half before the JVMs are warm. The search was left as it is.

## What each change gains by itself

| change | without | with | kept |
| --- | --- | --- | --- |
| An idle thread steals a batch from a worker whose thread is busy | p99 22.0 ms at 300,000; 593,000 and 602,000 flat out | 11.1 ms; 637,000 and 665,000 | yes |
| The same, with pinned threads | 11.5 ms | 11.2 ms | |
| It steals only when called to a backlog | 1.9% of calls over 10 ms at 400,000 | 1.75% | no: one more rule for nothing |
| The lock manager's threads are pinned | 1.8% | 1.3% | yes |
| The followers' too | 1.3% | 1.7% | no |
| Beside pinning, background threads get slices of 0.2 ms and never preempt | 1.3% | 0.76%, but 3.4% without pinning | no |
| Beside pinning, they are at nice 10 and never preempt | 1.3%, p99 10.8 ms | 0.22%, 7.6 ms | yes, for the lock manager's compilers |
| Also for RocksDB and handshakes; also for the followers' compilers | 1.7% | 1.6%; 2.1% | no |
| Compilers at idle priority | p99 9.4 ms at 300,000 | 6.9 ms | no: under overload they waited eight times as long as they ran |
| An entry of 256 calls leaves after 1 ms, not 2 | p50 4.3 ms and 1.7%; 4.0 and 1.9% | 3.4 and 0.9%; 3.2 and 1.45% | yes |
| Handshakes are spread over their five seconds | | Not timed by itself | yes |
| One batch in a worker's pass, not four | 1.9%; 0.35% | 0.75%; 1.7% | no |
| A second relay for an entry that is 3 ms late | p99 6.4 ms at 300,000 | 7.3 ms | no |
| Only followers that are up to date may relay | 6.4 ms | 6.3 ms | no |
| Six small entries in flight, not two, and a wider window | 6.4 ms | 8.8 ms | no |
| Threads spin for 0.1 ms before they sleep | 6.4 ms | 8.1 ms | no |
| The pacer never samples | 6.4 ms | 7.6 ms | no |
| The client never naps | p50 4.0 ms and 1.9% | 3.4 ms and 2.25% | no |
| Three, two or one collector threads, on separate clusters | Pauses of 2.8 to 3.0 ms | 2.6; 1.8 to 3.0; 3.1 to 3.4 | no |

One change is the driver's own. On five cores it had one lane, which was 85% busy at 380,000. It now has two.

## The design

**Stealing.** A worker's sockets stay with its thread, and a thief only runs one batch under the worker's lock. Whatever that batch wants of a socket is queued for the owner, so replies keep their order.
If bytes arrive meanwhile, the owner waits for the lock, which takes no longer than running the batch itself would. Queuing the bytes instead would have needed a limit of its own.

**Pinning** would hurt where cores are shared. So `ThreadTuner` pins only if the process may use exactly as many cores as it has threads for calls, and only while each of those really runs for 30% of the time. An embedded node never does.

**A priority cannot be raised again** without a privilege, and a new lock manager needs its compilers most. So they are lowered only once the pinned threads keep up with their load.
With two kills at 200,000 a second, the slowest call took 241 ms, against 216 ms without the tuner.

## Wrong guesses

- That a stalled relay sets the tail. It holds the log up for 5 ms about every other second, but sending the entry a second way gained nothing.
- That stopping the workers for disk publishes matters. A stop waited over 1.5 ms less than once a second, and was seldom long itself.
- That the driver's event threads were at fault. They wait for cores a third as long as they run, but the client's stages are hardly longer for slow calls than for others.

A host that withholds the cores still outweighs all of this. With 300 s of such waiting in a run, p99 at 200,000 was 22 ms before these changes.
