# Which thread touches which socket

> **Overturned in part.** Clients' sockets now belong to [workers](request-path.md), and a small machine has [one thread for each core](thread-per-core.md).

## The problem

One thread runs a node. At the target rate its leader sends 200 MB/s to each of eight followers, which is more system-call
work than that thread can spare. At the usual rate the opposite matters: waking a thread costs tens of microseconds on a virtual
machine, and a commit passes through a chain of them.

## The options

The transport alone, nine endpoints in one JVM, over loopback. A round is one entry to eight followers and a 40-byte answer from
each. Two alternating runs of 3 s each, on 32 cores that other work kept at a load of 60 to 75, so compare rows and not absolutes.

| layout | entry | median to the 4th answer, µs | CPU a round, all threads, µs | of it on the leader's loop, µs |
| --- | --- | --- | --- | --- |
| Every socket on an I/O thread (commit `bdfd502`) | 2.5 kB | 262 to 293 | 1,195 to 1,232 | 111 to 112 |
| | 128 KiB | 623 to 642 | 2,199 to 2,756 | 133 to 138 |
| Every socket on the loop | 2.5 kB | 202 to 210 | 573 to 601 | 233 to 247 |
| | 128 KiB | 727 to 792 | 1,727 to 1,972 | 761 to 831 |
| **The loop reads peers and writes the control lane; threads write the logs** | 2.5 kB | 165 to 172 | 755 to 843 | 125 to 147 |
| | 128 KiB | 398 to 487 | 1,336 to 1,639 | 160 to 177 |

Every socket on the loop is cheapest for small entries, but 200 MB/s in entries of 128 KiB would need 120% of the loop for
sending alone. (That variant is one line in `TcpPeerNetwork`: the control lane's writer for the memory lane too.) The mixed layout has
the lowest latency at both sizes and leaves the loop nearly as free as the usual one. It works because connections go one way:
a follower takes an append and answers it on one thread, with one wake-up. Netty 4.2's `ManualIoEventLoop` lets the loop sleep in
`epoll` itself, and a connection moves there only after its handshakes, so TLS set-up never runs on it.

**A wrong guess.** Copying an entry off the heap once for all followers was expected to save much CPU. It saved none that could be
measured: with a copy for each, a round of 128 KiB took 1,224 to 1,696 µs. The source is in the cache, and the kernel's copy dominates.
Sharing stays because it bounds memory: followers that lag pin one set of buffers for each writer thread, not one each.

## Connections that go silent

After a cut heals, TCP may sit out a back-off as long as the cut was. `TCP_USER_TIMEOUT` would end such a connection, but only on
Linux, and not behind a proxy that acknowledges for a dead path. So the receiver sends a one-byte receipt, and a sender that is owed
one for a second connects again. The first version sent receipts from a timer and checked them from another. Sending them with
the traffic instead took an idle follower of nine from 109 wake-ups a second to 79.

An idle follower still used 3.6% of a core on the loaded machine, against a target of 2%: 2.0% on the loop, about a third of that decoding
and reviewing its peers' beacons, and 0.8% for ZGC's director thread, which wakes at least 100 times a second whatever happens.
With the parallel collector, and the later work on the cluster layer, an idle follower took 1.8% and the leader 3.0%, 12 s after a
wave. About one point of each was still the compiler.

## Overload

The first version only stopped reading a client that was too far ahead. That keeps memory bounded, but the queue just moves into
the socket, and the caller hears nothing until its deadline. Now reading stops for bursts, and once a client's backlog is 50 ms
old its new calls are refused on the I/O thread, at no cost to the loop. A call that is sent again is never refused there, for
load or for lack of rights: it may have committed, and a refusal would say that it had not.

That was not enough. With a hundred connections that sent pings and read nothing, a bystander's put timed out after 5 s: the
requests of clients that were paused held all the memory set aside for requests, for ever. Now a client that stays congested, or
leaves a frame half sent, is closed once others wait for memory, and every connection may have a little waiting without borrowing.
The bystander's worst call in the same flood then took 330 ms.

## TLS

The same rounds, one run each, in CPU a round for all threads: 934 µs in the clear, 1,337 with the JDK's TLS and 856 with BoringSSL
for 2.5 kB; 2,067, 3,144 and 2,499 for 128 KiB. BoringSSL beating no encryption shows the size of the noise, but it was ahead of the JDK
both times. The JDK's stays, because it is patched with the JDK and needs no native library for each platform.

On nine nodes, `bench wave --peak --devices 300000`, with TLS and a credential against neither, alternately, 15 s each. Other work held
the 32 cores at a load of 66 to 137, and the first pair ran on an earlier commit, so only the direction and rough size mean anything.

| pair | plain, tx/s | TLS, tx/s | server CPU-s for 100,000, plain | TLS |
| --- | --- | --- | --- | --- |
| 1 | 168,000 | 147,000 | 2.6 | 3.2 |
| 2 | 163,000 | 102,000 | 2.7 | 3.5 |
| 3 | 143,000 | 106,000 | 2.2 | 3.5 |

## Start-up

The stores open behind the first calls, while the sockets are set up. What remains is class loading, spread evenly over picocli,
Netty and our own code. A JDK 25 ahead-of-time cache, trained on a single node, took the time to listening from 1,130 to 1,140 ms
down to 870 to 940 ms (same loaded machine, ZGC). That did not pay for a training run in every build and 35 MB, so there is none.
