# After a short cut, a replica showed newer rows to a revoked token

- **Found by** an independent test of the operator's tools.
- **How it showed.** A replica was cut off for a second or more during `revoke`. On its return the token's reads and watches got a row that was written after the command had ended.
- **Cause.** A change counted as [late](x2-returning-node-shows-newer-rows.md) only on a node that had been unready, and a cut-off replica stays ready for four silences.
- **Fix.** A replica withholds each credential from the moment that it applies a write to its row, until it has read that. If 256 are withheld and another is deleted, it takes only root until then.
- **Test.** `RevokedTokensTest.aReplicaThatMissedNoLookRefusesTheTokenBeforeItHasAnyLaterRow`
- **Cost.** A replica answers `unavailable` to a credential for about a quarter of a second after any write to its row. A deletion among hundreds of changes closes the connections of all credentials there.
- **An option that lost.** The time since the last reply could tell of a cut. But an idle source answers only once in each silence, and a replica's source may itself be late.
