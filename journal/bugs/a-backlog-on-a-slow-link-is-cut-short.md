# A client that left a long backlog on a slow link passed for live, and lost part of it

- **Found by** an independent test with a real broker.
- **How it showed.** Twinlog was paused for 3 s. A device on a link of 20 Mbit/s sent its CONNECT and 300 messages of 10 KB, and closed. About 70 were lost.
- **Cause.** What does not fit in the broker's paused socket stays in the device's kernel, with the close. `HeldPackets.catchUp` ended at the first poll with no bytes, which comes before they do. So the device took its ID and got a CONNACK, which its closed socket answered with a reset.
- **Fix.** A client that has sent a full segment's worth behind its CONNECT is read until it has been silent for half a second, for up to 5 s. All 300 now arrive, and the ID's owner stays. [The design](../packets-before-the-connack.md) has the figures, and why no broker can wait for every backlog.
- **Cost.** A live client that sends 400 bytes or more ahead gets its CONNACK 0.5 to 5 s later.
- **Test.** `HeldPacketsTest.oneEmptyPollAfterAPauseDoesNotEndTheCatchingUp`
