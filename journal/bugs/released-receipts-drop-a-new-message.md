# A receipt that had been released dropped a new message of QoS 2

**How it showed.** A meter on Aedes sends the same payload with the same number each time. One connection closed before its PUBREL, and the next released the number. Later that broker's agent was killed, and the meter repeated a newer message, which had never arrived, at another broker. That acknowledged it and published nothing.

**Cause.** A connection read the receipts from the row, and replaced them only when it closed. So they outlived their release if it never got to write. A restore, a broker that keeps no receipts, and a displaced connection that wrote late did the same.

**Fix.** Receipts serve one connection, which takes them out of the row before its CONNACK. A write is refused once a later connection has taken them, has stopped waiting for them, or has moved. A takeover within a shared store waits for the displaced connection, as a move does. Receipts from before a restore count for none.

**Cost.** A connection that inherits receipts waits for one more disk commit. If its broker dies before the repeat, that arrives twice, as after the death of the first broker. [Four more cases](a-woken-broker-leaves-released-receipts-in-a-shared-store.md) were fixed later.

**Test.** `SessionsTest.aBrokerThatDiesLeavesNoneOfThoseThatItInherited`, and the three after it.
