# Backlogs behind CONNECTs filled a broker's memory

- **Found by** a review, and then shown with a real broker.
- **How it showed.** 150 devices each sent 12 MB right after the CONNECT, and had to wait for their IDs. The broker grew from 228 to 1,423 MiB in 1.2 s.
- **Cause.** `HeldPackets.catchUp` reads on to see whether a client has left, and had a limit only for each connection.
- **A first fix** had connections share 32 MiB, and read in turns past that. An independent test found two ways round it. Each connection's first three packets were held whatever their size: 150 devices with three of 2 MB took 1,002 MiB. And with epoll, Netty reads a closed socket to its end: 700 devices that left 600 KB each took 809 MiB.
- **A failed attempt.** Counting bytes before the decoder, and pausing within a packet, brought the 150 devices down to 72 MiB. But it [lost single messages of 3 MB](a-backlog-on-a-slow-link-is-cut-short.md) on a slow link, so it was undone.
- **Fix.** Bytes are counted before the decoder again, now that the loss has its own fix. What has no room in memory goes to a temporary file, which Artemis is given only as fast as it works. [The design](../packets-before-the-connack.md) has the figures.
- **Cost.** In such a crowd the broker's socket threads write to files, of up to 2 GiB in all.
- **Tests.** `HeldPacketsTest`, above all `largePacketsThatComeBeforeTheUserIsCheckedShareTheLimit`, and `DepartedClientsTest.aBacklogThatOverflowsTheMemoryIsDeliveredInOrder`
