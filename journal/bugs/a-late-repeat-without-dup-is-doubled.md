# A repeat without DUP was doubled once its device had gone on

**Partly fixed.** Found by the fix of [slow repeats without DUP](slow-repeats-without-dup-are-doubled.md). Release 0.8.0 did not do it on one Aedes.

**How it showed.** A client that sets no DUP, against MQTT's rule, came back with an open message of QoS 2. Before it repeated that, it sent some other packet 3 s or more after its CONNACK. The message was published again.

**Cause.** Aedes says that there is no session whenever there is no subscription, though its store has the open numbers. A device may then forget them, and later send an equal message with the same bytes as this repeat. The adapter had to guess, and guessed by the time.

**Fix.** The CONNACK says that the session is present while the store has an open number, as MQTT demands. No right device then forgets it, so it stays open until its PUBREL. The clearing of forgotten numbers is gone, and the 3 s count only for the receipts of an earlier session.

**Cost.** A read of the store for each open number before the CONNACK. On Redis, one more for each resumed session without subscriptions.
A device that loses its state, and yet asks for its old session and accepts it, has a message dropped that equals an open one in number, topic and payload. MQTT demands that, and 0.8.0 did it too.

**What is left.** A repeat without DUP in another store is published, as in every release. That store must say that there is no session, and a right device that then begins again with an equal message sends the same bytes. A refusal or a wait would never end, since the device can only send them again.
We tried taking such a message for a repeat during the connection's first three seconds. The last test below then passed, and four others failed: a right device that began its numbers again lost an acknowledged message ("is heard if it begins its numbers again"). The change was dropped.

**Tests.** "repeats without DUP after going on" and "is told of its session" in `moves.test.js`. "repeats without DUP elsewhere" is expected to fail.
