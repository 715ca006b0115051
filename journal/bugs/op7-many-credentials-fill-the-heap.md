# Many credentials stopped every node, at each start too

**Found by** an independent test of the operator's tools.

**How it showed.** With 6,000 credentials of 256 grants all three nodes ran out of heap.

**Cause.** Each node parsed the whole table four times a second into an object for each grant, beside the last list, and nothing limited it.

**Fix.** Rights are kept as their text. The table is read only when it has changed, and unchanged credentials are shared between the two lists. A node takes [96 MiB](op3-upgrade-ends-tokens-past-a-new-limit.md) of rows, and `credentials add` refuses past 31 MiB.

**Test.** `RevocationTest.credentialsPastTheirLimitAreRefusedAndStopNoNode`.

**Cost.** The limits are new. Rows that are written past the node's do not work, and the node says so.
