# What a client sends before its CONNACK

**Problem.** MQTT lets a client send right behind its CONNECT, and close. The plugin holds those packets while it asks Twinlog, and must see the close before it takes the client's ID.
Tests with real brokers showed that it [lost the end of a backlog on a slow link](bugs/a-backlog-on-a-slow-link-is-cut-short.md), and that [a crowd of backlogs filled the broker](bugs/backlogs-fill-a-brokers-memory.md).
The two pull apart: the close comes behind the last byte, so only reading everything shows it, and what is read must be kept.

## Options

| option | outcome |
| --- | --- |
| Hold decoded packets, and stop at the first empty poll (0.5.0) | The table below |
| Only TCP's back-pressure | An earlier attempt lost messages of 3 MB. It cannot show a close behind more than a receive buffer. And Netty's epoll transport reads a socket to its end once the peer has closed, whatever `autoRead` says (`AbstractEpollChannel.epollInFinally`) |
| Deregister the socket, so that epoll does not read it | Not built. A close that arrives with the CONNECT has been noted by then, and the reads go on as tasks |
| Deliver as the bytes come, under a made-up ID | Not built. A client that turns out to be live needs its packets in its own session |
| Back-pressure until the user is accepted, then shared memory, then a file | Chosen |

A socket is paused after 4 KiB until its user is accepted. Backlogs then share 32 MiB, and the rest goes to files as raw bytes. Past 512 MiB of files, eight sockets at a time read on.
Past 2 GiB, which it takes closed sockets to reach, clients are refused. Eight files at a time are given to Artemis, 64 KiB whenever its queue for that connection is empty.

Netty takes a closed socket's pipeline apart, so the decoder now lives in one of its own, `PacketDecoder`.

## Figures

One broker of Artemis 2.58 with a heap of 1 GiB, one subscriber, messages of QoS 0, and one run of each on eight crowded cores. A device's link was slowed by `SO_MAX_PACING_RATE`, and its send buffer was 2 MiB.
It sent everything and closed, while another connection had its ID. "Paused" means that Twinlog stood still for the first 2.5 to 3 s.

| one device | Artemis alone | 0.5.0's plugin | now |
| --- | --- | --- | --- |
| 300 × 10 KB at 20 Mbit/s | 154 arrive, owner closed | 143, closed | 300, stays |
| The same, paused | 149, closed | 221, closed | 300, stays |
| 1 × 3 MB at 20 Mbit/s, paused | 0, closed | 1, stays | 1, stays |
| 300 × 10 KB at 2 Mbit/s | 150, closed | 144, closed | 145 and 154 in two runs, closed |

The next table gives the messages that arrived, and by how many MiB the broker's resident memory had grown at the end of the pause, and at its peak.
The peak includes garbage, and whatever Artemis queues for the subscriber.

| a crowd | Artemis alone | 0.5.0's plugin | now |
| --- | --- | --- | --- |
| 150 devices, 3 × 2 MiB, paused | 324 of 450; 585; 585 | 347; 994; 1,859, out of memory | 450; 3; 1,389 |
| 700 devices, 60 × 10 KB, paused | All 42,000; 1,332; 1,361 | All; 782; 1,490 | All; 117; 585 |
| 150 devices, 190 × 65 KB, peak only | 58 of 28,500; 2,312, out of memory | 27,737; 1,386 | All; 1,054 |

## Why the wait must end

Take two devices that write the same long backlog to the same slow link. One then closes, and the other waits for its CONNACK. Until the last byte has arrived, the broker gets the same segments from both.
If it answers before then, it gives the ID to the one that has closed, whose kernel resets the connection and drops what it had not sent. If it never answers before then, a long enough backlog makes the live one give up, at every attempt.
So every broker loses the end of some backlog. None of it was acknowledged. Artemis alone answers at once. The plugin waits for 5 s, which leaves time to a client that gives up after ten.
