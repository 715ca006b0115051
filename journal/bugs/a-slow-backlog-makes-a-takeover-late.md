# A device that moved to another broker with a slow backlog was refused

- **Found by** an independent test with two real brokers.
- **How it showed.** A device whose old connection was still open sent messages behind its CONNECT for 1.5 s. It got CONNACK 3, and the messages were dropped.
- **Cause.** The broker [reads a backlog to its end](a-backlog-on-a-slow-link-is-cut-short.md) before it asks for the ID. A second after a device's arrival, the registry no longer displaces an owner that is new to this broker, since that may be the device's next connection.
- **Fix.** Before that wait, `Arrival.noteOwnerAsync` notes how far the log has come. The admission may then displace whoever had the ID by then, and still nobody later.
- **Cost.** One more read for each client that has sent packets ahead.
- **Test.** `ClusteredBrokersTest.aDeviceThatMovesWithASlowBacklogDisplacesItsOldConnectionAtItsFirstTry`
