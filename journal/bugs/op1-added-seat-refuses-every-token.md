# A seat that was added refused every token but root's

- **Found by** an independent test of the commands.
- **How it showed.** After `seats add` or `replace`, the new node was ready and said "this node has no seat in the cluster" to each token, until the credentials next changed.
- **Cause.** A node without a seat read the credentials, put them aside, and counted them as read.
- **Fix.** A reading counts only if it takes effect.
- **Test.** `RevokedTokensTest.aNodeTakesTokensOnceItGetsASeat`
- **Cost.** None.
