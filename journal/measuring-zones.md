# Measuring zones on one machine

## The problem

Twinlog was tuned on loopback, and [three real zones](three-zones.md) showed a median of four round trips where two would do. Work on that needs zones in every tool, on kernels that have no netem.
The driver also never said how busy it was, so a full lane looked like a full cluster.

## The design

One model, `Zones`, says when bytes arrive. The simulator and a relay for real processes both ask it. The relay uses Netty's epoll loop, since the JDK's selector sleeps only in whole milliseconds.

The relay must know each caller's zone. Only the last of these ways was built:

| way | why not |
| --- | --- |
| One delay in front of each node | It has no pairs, no quick links inside a zone, and no count between zones |
| Read the caller's greeting | TLS hides it |
| Find the socket's owner in `/proc` | It cannot tell the brokers in one driver apart |
| A network namespace for each node | It needs privileges, and still a relay for the delay |
| **Every seat is `localhost`, which each zone resolves to another loopback address** | It changes nothing in the product. A node gets a hosts file, and a client a wrapped `Driver` |

While a zone falters, the brokers stand in a fourth zone. Otherwise a third of the calls would be late whatever the cluster did.

## First figures

`twinlog bench measure zones --rate R --devices D --warmup-seconds W --seconds 10 --memory 1g`, at 16c1bed6 or just after: nine nodes, TLS, 3.4 ms, brokers among the nodes, and 1,000 look-ups a second. Each row is one run, and no answer was wrong.
**The nodes, the driver and the relay shared eight cores, of which the nodes alone took about six, and other work ran on the machine. Every row was starved, so these latencies are no baseline, and the tail of the relay's lateness may be that too.** Times are p50 / p99 in ms.

| rate | devices | warm-up | memory | disk | look-ups | bytes between zones | relay's cores | relay's lateness |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5,000 | 20,000 | 25 s | 28.5 / 59.7 | 71 / 125 | 57 / 123 | 1570 | 0.54 | 0.16 / 6.49 |
| 20,000 | 100,000 | 10 s | 90 / 433 | 189 / 729 | 141 / 300 | 609 | 0.50 | 0.16 / 8.4 |
| 60,000 | 200,000 | 15 s | 180 / 3,101 | 278 / 3,291 | 134 / 289 | 552 | 0.57 | 0.14 / 6.8 |

The bytes include the brokers', which the 440 of the real zones did not. The relay's lateness is what it sees itself, from a piece's due time to its write. It leaves out the wait before a read and the extra pass through the kernel.

`faltering-leader --rate 5000 --spells 1 --spell-seconds 6`, on the same shared cores, had a p99 of 25 to 41 ms before the spell, and 364 to 395 ms in each of its seconds. Some calm seconds afterwards were also over 50 ms, probably from the shared cores, so `lateSeconds` needs an idle machine. See [the open bug](bugs/a-faltering-zone-makes-calls-late.md).

## Not yet measured

A baseline with `--cores-per-node 3` on 32 idle cores, and the relay's whole error against another relay or a real network.
