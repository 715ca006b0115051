# A kick was forgotten while a broker was away

**How it showed.** The [recorded check](../recorded-check-0.6.md) had two real agents. A device connected to one, which was then restarted. During the restart its client ID was kicked twice, and both kicks were acknowledged.
The device was resumed all the same, and was still connected over two minutes later. That was one of about 13,400 connections in the run. Three earlier runs with a sixth as many kicks, and with more devices contending for each ID, had not shown it.

**Cause.** A kick's record named the connection that was listed with the ID, and that connection's broker deleted the record once it had closed it.
But an ID can have a second connection, on a broker that is away and has not heard of the takeover. When that broker came back, the ID was free and the record was gone.

**Fix.** No broker deletes a record. Each stays for its 30 days, as those of unlisted devices already did. The column `connection` and the call `confirmClosed`, both unreleased, are gone.
The other choice was to have every broker confirm each kick. That needs a list of the brokers, and a way to take one off it.

**Cost.** The table and each broker's heap keep one entry for each client ID that was kicked in the last 30 days, and a broker lists them all when it starts. That was not measured.

**Test.** `BrokerTest.aKickAlsoEndsADisplacedConnectionWhoseBrokerIsAway`, which failed while the other broker confirmed its close. The test beside it asserted that the record goes, and now asserts that it stays.
