# Aedes gave a returned device a message of QoS 2 again, as a new one

**Found by** an independent test of Aedes and the agent.

**How it showed.** The device's link broke before its PUBREC. It visited another broker, came back and subscribed again, and got the message with another number.

**Cause.** The backlog outlives the session, and the number by which a device knows a repeat does not.

**Fix.** Such a message is set aside. No store says how a message was sent: one keeps the QoS of the publisher, and Redis has one copy for all subscribers. So the adapter notes what it sends with QoS 2, and a message that went with QoS 1 is still delivered.

**Cost.** On Redis, two more commands for each message that is sent to a lasting session with QoS 2. A store that is neither Redis nor in memory loses the notes at a restart, and then has every numbered message of QoS 2 set aside.

**Test.** "gets a message that was on its way with QoS 2 not again", and the one before it, in `moves.test.js`.
