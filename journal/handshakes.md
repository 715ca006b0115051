# A crowd that connects at once

**Result.** The lock manager is killed under 5,000 TLS clients, on nodes of three cores each. All are served again after 1.7 to 3.0 s, in six kills.
Where nodes and clients share few cores it still takes up to 21 s, and leases of 10 s can end.

## The problem

Of 2,000 clients that dialled a node of 0.5.0 together, 627 were in after 20 s and 46,296 tries. The accepting thread was 99% busy.

- The node began each handshake as it came, and closed the oldest past 878. Clients gave up after 3 s. So most of the work was thrown away.
- Peers waited in the same line.
- After a failover each client dialled every node, and pinged every 50 ms. A worker read every socket, and then ran one batch.

## What a handshake costs

Microseconds of CPU with no sockets, against the JDK's client, in rounds of 300 on a crowded machine. The higher figures are mostly from before the code was compiled.

| Server | Key | Server's cost | Client's cost |
| --- | --- | --- | --- |
| JDK | P-256 | 1,000 to 2,865 | 1,457 to 3,664 |
| JDK, resumed | P-256 | 553 to 704 | 671 to 855 |
| JDK | RSA 2048 | 1,542 to 1,700 | 653 to 751 |
| JDK | Ed25519 | 1,140 to 1,985 | 1,265 to 2,179 |
| **BoringSSL** | **P-256** | 269 to 912 | 1,105 to 2,074 |
| BoringSSL, resumed | P-256 | 180 to 206 | 551 to 618 |
| BoringSSL | RSA 2048 | 926 to 1,074 | 715 to 904 |
| BoringSSL | Ed25519 | 186 to 266 | 1,131 to 1,386 |

The key type stays. Nothing was built for resumption: a ticket is good only at the node that issued it, and a failover goes to another.
Clients and HTTP now get BoringSSL. Peers stay with the JDK, so replication is unchanged. The price is a native library, which a patch of the JDK does not update.

The storm's clients offered P-384 first. That costs the JDK about 7 ms, which was four fifths of the profile.

## The node

`Handshakes` holds a ClientHello until its turn, and goes on reading, so it sees a caller leave. `HandshakeQueue` begins one for each round of the sockets, with at most 512 in progress.
After a second of backlog the newest goes first. Peers ask for a queue of their own by ALPN. `Strangers` lets those who wait use the places of absent clients.

Stand-ins with the timing of 0.5.0's client, on eight crowded cores, one run each:

| | 2,000 clients | 5,000 clients |
| --- | --- | --- |
| 0.5.0 | 627 in after 20 s | |
| The queue, with the JDK | All in 14.9 s, 4,988 tries | 697 after 20 s |
| The same, with a higher limit of accepts for each pass | | 603 after 20 s |
| The queue, with BoringSSL | All in 2.9 s, 2,000 tries | All in 6.5 s, 5,000 tries |

In the last row the stand-ins were the limit, and the thread was 45% busy. The final code, with everything on four cores, took 4.0 to 4.7 s for 2,000, and 8.4, 8.6 and 10.4 s for 5,000.

The third row was a wrong guess. The likely cause is that Netty on epoll accepts one connection for each pass, whatever its limit, so the real queue was the kernel's, where the oldest goes first.
`Sockets.acceptingUpTo` now empties that queue. The JDK was not measured again.

## The client

- `Standby` keeps connections to the next two seats in the order of elections, and pings them every 5 s.
- A node tells its number of clients, in steps of 256. Each client stretches its pings, searches, detours and redials by 0.2 ms for each client, or a multiple of that.
  Fixed longer pauses would have slowed the failover of a few. Below 256 clients nothing is stretched.
- A process shares look-ups of a name, and opens four sockets in each pass. Before, it computed a thousand ClientHellos before it read the first answer.

Seconds until 5,000 Java clients are served again after a kill. The changes came in groups, so their single gains are not known.

| Build | Conditions | Seconds |
| --- | --- | --- |
| One standby (136b6f3a) | TLS, eight cores that others used too | 6.1; never, with a cold node that was warming up |
| Also more batches for each pass, and fewer pings (297a7e77) | The same. The second in line won, so all shook hands | 20.1 |
| Also two standbys, and four sockets a pass (cd2a8f72) | The same | 20.8, with 1,144 leases ended; 2.3 |
| The same | TLS, three cores for each node and seven for the clients | 2.0, 2.4, 3.0, 1.8, 1.7, 2.1 |
| The same | No TLS, everything on four cores | 6.2, 12.2, 16.5, 3.5, 6.9, 4.2, 8.6, 3.9 |

The runs of 0.5.0 beside the last two rows were cut off at 68 s, before any gave a figure. So were those of both builds with three clients.

With 5,000 TLS clients a node held about 580 MiB, against 500 with none. Two followers now pay that too.

## What is left

- With standbys no handshake is left in a failover, and it is still slow on few cores. The worker, the loop and the compilers then use the CPU. A busy client waits among all the others, once for 19.7 s. This was not profiled.
- A freeze soon after a restart, on eight crowded cores, ended 628 leases of 5,000. Many clients had no standby at the restarted node yet.
- A node that is next in line warms up even while it is taking over.
- The standby changed the simulator's random draws, and `StormTest` then showed a client that starves itself. After one quick answer its backlog goes out too late to run. Nothing runs for 250 ms, so `Window` takes the calls for stuck and lets
  15,000 go. A call that was sent too late now counts as progress. That mended seeds 1, 8 and 36, but seed 25 still fails. Only asking for more time left, which was tried in two forms, moved the failure to other seeds.
