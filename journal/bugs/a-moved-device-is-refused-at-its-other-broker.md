# A device that had moved to another user was refused at its other broker

**Found by** an independent test of the brokers.

**How it showed.** A device had sessions on two brokers. It connected to one as a new user, whose pattern for the ID was then removed. The other broker refused both users.

**Cause.** The row named the new user, and the other session's stamp the former one.

**Fix.** The column `heir` says that the row's user has kept a session while it was entitled to the ID. The ID's other sessions are then its own too.

**Cost.** A column, and one disk commit when a session's user first connects with a pattern.

**Test.** `BrokerTest.aDeviceThatMovesToAnotherUserKeepsAllItsSessions`.
