# Many credentials stopped every node, at each start too

**Found by** an independent test of the operator's tools.

**How it showed.** With 6,000 credentials of 256 grants all three nodes ran out of heap.

**Cause.** Each node parsed the whole table four times a second into an object for each grant, beside the last list, and nothing limited it.

**Fix.** Rights are kept as their text. The table is read only when it has changed, and unchanged credentials are shared between the two lists. A node takes 32 MiB of rows, and `credentials add` refuses 1 MiB before that.

**Test.** `RevocationTest.credentialsPastTheirLimitAreRefusedAndStopNoNode`.

**Cost.** The limit is new: about 90,000 small credentials. Rows that are written past it directly do not work, and the node logs that.
