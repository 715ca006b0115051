# After a short cut, a replica showed newer rows to a revoked token

- **Found by** an independent test of the operator's tools.
- **How it showed.** A replica was cut off for a second or more during `revoke`. On its return the token's reads and watches got a row that was written after the command had ended.
- **Cause.** A change counted as [late](x2-returning-node-shows-newer-rows.md) only on a node that had been unready, and a cut-off replica stays ready for four silences.
- **Fix.** A replica withholds each credential from the moment that it replaces or deletes its row, or that of one of its old tokens, until it has read that. Past 32,768 of them, it takes only root until then.
- **Test.** `RevokedTokensTest.aReplicaThatMissedNoLookRefusesTheTokenBeforeItHasAnyLaterRow` and `hundredsOfRevocationsCloseNoOtherConnectionsOnAReplica`
- **Cost.** A replica answers `unavailable` to a credential for about a quarter of a second after such a write, and closes its connections.
- **A first fix that fell short.** A review found that it missed `retire`, and updates that followed 256 other writes. Hundreds of deletions also made the replica refuse every token.
- **An option that lost.** The time since the last reply could tell of a cut. But an idle source answers only once in each silence, and a replica's source may itself be late.
