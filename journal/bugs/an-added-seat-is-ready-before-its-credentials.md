# A seat that had just been added was ready before it took tokens

- **Found by** an independent test of the operator's tools.
- **How it showed.** For about a second after `seats add`, the new node was ready, and told good tokens that it had no seat.
- **Cause.** Readiness waited for unread credentials, but a joining node refuses tokens for another reason.
- **Fix.** It waits in both cases.
- **Test.** `RevokedTokensTest.aNodeTakesTokensOnceItGetsASeat`
- **Cost.** The node is ready that much later.
