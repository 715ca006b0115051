# Backlogs behind CONNECTs filled a broker's memory (partly open)

- **Found by** a review, and then shown with a real broker.
- **How it showed.** 150 devices each sent 12 MB right after the CONNECT, and had to wait for their IDs. The broker grew from 228 to 1,423 MiB in 1.2 s.
- **Cause.** `HeldPackets.catchUp` reads on to see whether a client has left, and had a limit only for each connection.
- **Fix.** A broker's connections share the 32 MiB of `BacklogRoom`. Past that one at a time reads on, up to 64 MiB, and the rest wait. The first 64 KiB of each need no room. The broker grew to 467 MiB in the same time. It still reached 1,224 MiB later, when the packets had been passed on to Artemis.
- **Test.** `HeldPacketsTest`
- **Cost.** In such a crowd a client with a backlog waits longer for its CONNACK. One that has left behind more than about 250,000 packets counts as live until they are read.
- **Still open.** An independent test found two ways past the limit. Each connection's first three packets are held whatever their size: 150 devices with three of 2 MB took 1,002 MiB while Twinlog was paused. And with epoll, Netty reads a closed socket to its end: 700 devices that left 600 KB each took 809 MiB. `HeldPacketsTest.largePacketsThatComeBeforeTheUserIsCheckedShareTheLimit` shows the first, and is expected to fail.
- **A failed attempt.** Counting bytes before the decoder, and pausing within a packet, brought the 150 devices down to 72 MiB. But an independent test on a link of 20 Mbit/s then [lost single messages of 3 MB](a-backlog-on-a-slow-link-is-cut-short.md), so it was undone.
