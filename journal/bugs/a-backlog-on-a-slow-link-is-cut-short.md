# A client that left a long backlog on a slow link passes for live, and loses part of it (open)

- **Found by** an independent test with a real broker.
- **How it showed.** Twinlog was paused for 3 s. A device on a link of 20 Mbit/s sent its CONNECT and 300 messages of 10 KB, and closed. About 70 were lost.
- **Cause.** What does not fit in the broker's paused socket stays in the device's kernel, with the close. `HeldPackets.catchUp` ends at the first poll with no bytes, which comes before they do. So the device takes its ID and gets a CONNACK, which its closed socket answers with a reset. No fix was tried.
- **Test.** `HeldPacketsTest.oneEmptyPollAfterAPauseDoesNotEndTheCatchingUp`, which is expected to fail.
