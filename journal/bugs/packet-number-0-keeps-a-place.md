# After a message with the number 0, a device that had left kept its place

**Found by** an independent test of Aedes and the agent.

**How it showed.** The device stayed in the list and under its user's limit, and each of its later CONNECTs took three seconds.

**Cause.** Aedes accepts that number, and the adapter made a malformed receipt of it. The agent refused the whole `release`.

**Fix.** The adapter keeps no receipt for that number. The agent releases the connection whatever its receipts are, and keeps those that it can read.

**Cost.** None.

**Test.** `AgentTest.aReceiptThatCannotBeReadKeepsNoConnectionAndSpoilsNoOther`.
