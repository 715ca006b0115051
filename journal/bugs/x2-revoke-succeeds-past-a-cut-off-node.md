# `revoke` reported success while a cut-off node honoured the token (open for nodes that nobody can reach)

**Found by** an independent test of rights.

**How it showed.** A minute later that node still served stale reads to it.

**Cause.** The command only slept for three of the nodes' reading periods.

**Fix.** Commands that take a right away tell every seat which credential changed, and at which version (`Confirmations`). A seat that has not read so far refuses that credential until it has.
The commands fail with the names of the seats that they cannot reach.

**Tests.** In `RevocationTest`: `theCommandFailsAndNamesASeatThatHasNotConfirmedAndThatSeatShowsNoLaterRow` and `aNodeThatIsToldOfAChangeThatItLacksRefusesThatCredentialUntilItHasCaughtUp`.

**Cost.** They also fail while a seat is merely stopped, since that looks the same. A cut-off seat refuses all of the credential's tokens, also after `grant` or `retire`. Nodes of 0.4.0 cannot be told.

**What is left, and why.** A node that hears neither the cluster nor the command serves the token stale reads from before the cut. Replicas and removed seats are in no roster, so the command cannot find them.
Such a node gets the same messages whether or not the token was revoked, and so must answer alike. Release 0.4.0 promises a good token its stale reads there for any length of time.
Ending all tokens some time after a cut would close the gap, and break that promise. `RevokedTokensTest.aReplicaThatIsCutOffRefusesTheToken` is expected to fail.
