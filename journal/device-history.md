# Why a device is offline

**The problem.** A device is told only "bad user name or password", or sees its socket close. Nothing recorded why, so an operator could not tell a wrong password from a limit or a twin with the same ID. The only way to keep one device out was to disable its user, which a whole fleet may share.

## Where the last refusal is kept

| option | why it lost |
| --- | --- |
| A row for each client ID, written with the refusal or the release | Three in ten of the wave's transactions are releases, and each would write one more row. A stranger with made-up IDs would fill the tables. A refusal in an outage could not be written at all |
| The same at a capped rate, with a time to live | It is bounded, but drops most records in a wave, which is when they are wanted. A reset erases the rest |
| A map in each broker | It keeps objects alive for seconds, which the collector pays for. A stranger's attempt would replace the owner's record |
| **Logs of bytes in each broker, and a question to all brokers** | Chosen |

Only the last was built. Adding a record appends about 80 bytes to a buffer, and a search reads all 24 MiB. There are three logs, so failed logins, which anybody can cause, push out neither disconnections nor the refusals of real devices.

The price is that a broker's records end with its process. So the report names each broker that is gone or silent, and says when the others started. It uses the rows by which brokers already say that they answer questions about sessions.

Brokers give ages and not times, so the latest of two brokers' records is found without their wall clocks.

A disabled user's row gives its broker no tenant, yet "its user is disabled" is what a tenant's support most needs to see. So the asker looks the name up.

In a loop of three million on busy cores, a record took 160 to 285 ns, and a search of the full log of disconnections 2 to 22 ms. An agent's whole cost for an admission has not been compared.
25,000 refused CONNECTs to each of Aedes and Artemis, in 12 s, added no row to any memory table, and an earlier refusal of a banned device was still shown.

**Wrong guesses.** We took the end of a handshake for the moment of admission. But Aedes sends no `record` for a device with no session, so its handshake never ends, and its disconnection was filed as a refusal. On Artemis, a forbidden publish to a new topic fails at the right to make its address, and not at the send. Only the real brokers showed these.

## Bans

A read of the ban in each admission would be exact, and cost every admission a disk row's look-up. A copy in each broker costs one test for an empty set. A device that slips in before its broker hears of the ban is closed by the search that kicks use.

A ban ends when its row expires, so no broker's clock matters. A kick stays true for ever, but a ban can be lifted, so a listing after a gap must also remove bans. It leaves alone those that the watch has spoken of meanwhile.

An open connection is closed as `kicked`, since adapters of 0.7.0 know that word. They turn the new refusal `banned` into CONNACK 3.
