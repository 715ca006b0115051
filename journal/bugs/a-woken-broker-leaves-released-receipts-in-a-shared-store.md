# A connection that closed late left receipts that had been released

**How it showed.** A broker is paused for longer than its lease, while a device has an unreleased message of QoS 2. The device goes to another broker of the same store, and releases it. The first broker wakes, and leaves the receipt in the row. The device's next connection inherits it. If its first message with that number has the same topic and payload, and arrives only as a repeat with DUP, it is acknowledged and dropped. It was found by reading, as were three more ways to the same end:

- A clean start did not keep out what the connection that it displaced left afterwards.
- A takeover on one broker missed what its predecessor left between the admission and `record`, so that stayed in the row.
- A move read the receipts and changed the row in two steps. What a woken broker left between them stayed too.

**Cause.** A late write is [kept out](released-receipts-drop-a-new-message.md) by what the next connection has written. In these cases that wrote nothing, or nothing about receipts.

**Fix.** No connection gets its CONNACK while an earlier one can still leave receipts.

- The row names the very broker of the last connection, so each change of brokers asks that one and writes the row. A shared store is no longer a special case.
- Whenever a connection writes the row, the same commit takes the receipts and keeps out later ones. The separate write is gone.
- On one broker, a connection reads the row again if any receipts were left since its admission was sent, and a clean start writes it.

| other option | why not |
| --- | --- |
| A connection leaves nothing unless it has had its ID all along | It needs no commit, but a reset takes every ID away, so repeats after a reset would arrive twice |
| Write only after some broker has lost its lease | Those are the moments when most devices change brokers, and a watch may hear of the loss too late |
| Write after the CONNACK | A broker that dies first leaves the same hole |

**Cost.** A device with a session that changes brokers within a store waits for one disk commit, as it does between stores. One that inherits receipts in a move waits for one commit, and no longer for two.

**Test.** In `SessionsTest`: `butNotThoseOfABrokerThatWasAwayForIt`, `aCleanStartKeepsOutThoseOfTheConnectionThatItDisplaced` and `aTakeoverOnOneBrokerInheritsThoseThatWereLeftSinceItsAdmission`. The two steps of a move are now one, and have no test of their own.
