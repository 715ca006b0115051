# What a call costs the client

**Result.** Driver and client together take about a sixth less CPU at 400,000 calls a second, and a third less at 60,000 against real nodes. The aim was several times less, and is missed.
All figures are from a machine that other work kept at a load of 15 to 70 on 32 cores, so they are hints.

## What changed

A profile flat out put nearly half of the load driver's process in the client.

| It was | It is |
| --- | --- |
| A `LinkedHashMap` of calls in flight, and a clock reading for each send and each answer | A ring by sequence number, and one reading for each read of a socket or 64 tasks |
| A `ConcurrentLinkedQueue` to the event thread | Arrays that many threads fill, with no atomic operation for the reader |
| One counter of the backlog that both sides wrote, and callers that read the core's fields | A counter for each side, and callers that touch nothing which the event thread writes |
| Every column of a row decoded to read one, and each string argument copied twice | One column, and one pass for ASCII |

`scripts/driver-cost --devices 100000 --users 10000 --seconds 5`, before 5bb3dc53 and at 45dd5376, alternately:

| Microseconds of CPU a call, driver included | Before | After |
| --- | --- | --- |
| `--rate 400000 --brokers 2 --threads 2` | 4.65, 5.34, 5.76 | 3.90, 4.30, 4.92 |
| `--rate 60000` | 33, 38, 35 | 39, 40, 37 |
| One caller at a time | 111, 106, 169 | 94, 140, 219 |

The last row is mostly the machine, whose load rose during the runs. One caller makes the same system calls as before.

What is left on the event thread is the socket's write, and cache misses on objects that the caller's core has just written. A call is still several objects. Encoding it straight into a shared buffer would avoid those, and was not built.

## Fewer wake-ups

At light load each call paid for waking the event thread and for its own write. All variants are in 85559b8c, behind system properties. The wave at 60,000 a second on three nodes, one run each:

| A new call | Driver's CPU-seconds for 100,000 | p50, ms |
| --- | --- | --- |
| wakes the event thread | 3.39 | 1.11 |
| waits for a timer of 150 µs | 3.63 | 1.05 |
| **waits for the next answer, or 1 ms** | 2.19 | 1.05 |

The timer is itself a wake-up, while the answer would have woken the thread anyway. For the same reason the gain vanishes against the stand-in, which answers before a second call has come.
The price is up to one round trip more for a call, when an application keeps a few calls open through callbacks from another thread. That case was not measured. A thread that blocks for its answer never waits.

Moving all clients to one thread at light load was not built. It would help a benchmark with nine clients in one process, and not a broker with one.

## A thousand clients

Each call is then alone in its frame, and costs the driver's process about 20 µs against 6 with nine clients. Holding a link's writes until its last call was answered, for up to 2 ms, gave 298,000 calls a second against 335,000,
with a tenth less CPU a call. That is within the noise, and [an earlier try](client.md#a-thousand-clients) lost too, so it was removed. The target of 70% of the rate with nine clients has not been measured on a quiet machine.

## The driver's calls on the clients' threads

A lane was full at 570,000 calls a second, so the driver would soon have hidden the nodes' gains. A profile showed hardly any arithmetic. Each call crossed from a lane to an event thread as five objects, and came back as four, and the time went wherever one was first read.

Now only arrays of numbers cross (`Shuttle`). The event thread makes the arguments, calls the client and reads the result, as a broker does from its callbacks. The lanes still draw every call and check every answer.

These are single runs of the wave at 650,000 a second with TLS, against one node. The driver had four cores of a crowded machine and two lanes. CPU time is from a profiler's samples over 8 s.

| | µs a call | of that, the lanes | the busiest lane |
| --- | --- | --- | --- |
| Before | 4.15 | 2.0 | 85% |
| The parallel collector, with 48 MB for the young and huge pages | It fell behind, at 524,000 | | 95% |
| **Batches of numbers** (7b5dd221b) | 2.97 | 1.1 | 35% |

**This gain is the driver's, and not the product's.** A program that calls from another thread still pays for the crossing. A fifth of what is left is system calls, which get cheaper with the rate. The highest rate that the driver can offer was not measured.

**A wrong guess:** that the client should encode straight into its connection's buffer. Copying and encoding were about 3% of the profile, and the arguments must be kept anyway, to be sent again after a failover. It was not built.
Its one change is that answered calls are loaded ahead before the first look at them, where that used to come second. That was not timed alone.
