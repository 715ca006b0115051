# A device's next connection cut its backlog short

- **Found by** an independent test with a real broker.
- **How it showed.** A device sent 150,000 messages behind its CONNECT, read its CONNACK, closed, and connected again. Of 150 marked messages among them, 72 arrived. All did if it stayed away.
- **Cause.** The backlog had overflowed into a file, which was still being handed to Artemis. A takeover ended a connection at once if its socket was closed, and that dropped the file.
- **Fix.** `Turnstile.close` lets the replay finish. A revoked user's backlog is still dropped.
- **Cost.** On the same broker, the next connection's CONNACK waits for the replay, as it does for packets in memory.
- **Test.** `DepartedClientsTest.aDevicesNextConnectionDoesNotCutItsBacklogShort`
