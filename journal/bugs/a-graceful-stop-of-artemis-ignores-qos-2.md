# Under Artemis's graceful shutdown, QoS 2 got no answer and the stop never ended

**Fixed**, before any release had it. Found by an independent test of the fix for [a stopped broker's receipts](a-slow-or-stopped-broker-doubles-qos-2.md).

**How it showed.** With `graceful-shutdown-enabled`, a stopping broker threw away each PUBLISH of QoS 2 and each PUBREL of a lasting session, and kept the connection. The device waited for its answer, and the broker for the device to leave.

**Cause.** The plugin settled the receipts as the stop began, and took the sockets to be about to close. Artemis waits for its clients between the two, by default for ever.

**Fix.** In a graceful stop the receipts are settled once the clients have left, or two seconds before the timeout, since Artemis tells no plugin when that ends. To close each connection that sends such a packet would have ended the hang too, but the setting is there to let clients finish.

**Cost.** QoS 2 is not answered in the last two seconds of the timeout. Devices repeat those packets.

**Test.** `StopsAndReturnsTest.aGracefulStopServesQos2AndLeavesItsReceipts` and `andSoDoesOneThatRunsOutOfTime`.
