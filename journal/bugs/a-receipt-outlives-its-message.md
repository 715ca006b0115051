# A receipt that had been released or forgotten dropped a new message of QoS 2

**Found by** an independent test of Aedes and the agent.

**How it showed.** A coin counter always sends the same text with the same number. The first try of one coin was lost, and its repeat was acknowledged and not published. Either its Aedes had been killed long after a release, or it had been told of no session and had forgotten an earlier exchange.

**Cause.** The agent kept its copy of the receipts that it gave to the adapter, and wrote that back when the socket closed. And an inherited receipt that the device never used again was passed on for ever. Aedes's store also keeps the numbers of a session that it calls absent for lack of subscriptions.

**Fix.** The agent gives the receipts away. A receipt is not passed on once the device has gone on without it. A session whose store has an open number [is called present](a-late-repeat-without-dup-is-doubled.md). See [When a receipt ends](../when-a-receipt-ends.md).

**Cost.** On Redis, two more commands for each message of QoS 2 from a lasting session without subscriptions. [A device that forgets and leaves at once](a-forgotten-receipt-lasts-three-seconds.md) is still affected.

**Test.** `AgentTest.anAdapterThatDiesOrKeepsNoReceiptsLeavesNoneOfThoseThatItGot`, `ReceiptsTest`, `FleetSeedsTest`, and "is heard if it has forgotten its message" and "is told of its session" in `moves.test.js`.
