# A node that returned showed newer rows to a revoked token

- **Found by** a review, and then shown on real processes.
- **How it showed.** A seat was paused or cut off during `revoke`. For a quarter of a second after its return, the token read rows that were written after the revocation. So it did after a copy of the memory tables.
- **Cause.** The node applied all that it had missed at once, and read the credentials only at its next look.
- **Fix.** A node that was paused or unready in the last 3 s takes only root from the moment that it applies a change of the credentials, or starts a copy or an epoch, until it has read them.
  A revoked session sends nothing more, even before its worker has closed it.
- **Tests.** `RevokedTokensTest.aNodeThatReturnsRefusesTheTokenBeforeItHasAnyLaterRow` fails without the fix, in all four cases.
  `RevocationTest.theCommandFailsAndNamesASeatThatHasNotConfirmedAndThatSeatShowsNoLaterRow` looks for the same on real processes. It passed in one run without the fix, so it does not guard it.
- **Cost.** Such a node closes the connections of all credentials once, and refuses them for about a quarter of a second. That includes every node at a reset.
- **An option that lost.** Every node could end a token as it applies the change. But a credential that revokes or rotates itself would then lose its answer, and with it the new token.
