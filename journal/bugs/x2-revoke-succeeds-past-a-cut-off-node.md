# `revoke` reported success while a cut-off node honoured the token (open for nodes that nobody can reach)

**Found by** an independent test of rights.

**How it showed.** A minute later that node still served stale reads to it.

**Cause.** The command only slept for three of the nodes' reading periods.

**Fix.** Commands that take a right away tell every seat which credential changed, and at which version (`Confirmations`). A seat that has not read so far refuses that credential until it has.
The commands fail with the names of the seats that they cannot reach.

**Tests.** In `RevocationTest`: `theCommandFailsAndNamesASeatThatHasNotConfirmedAndThatSeatShowsNoLaterRow` and `aNodeThatIsToldOfAChangeThatItLacksRefusesThatCredentialUntilItHasCaughtUp`, which fails if the node does not withhold the credential.

**Cost.** They also fail while a seat is merely stopped, since that looks the same. A cut-off seat refuses all of the credential's tokens, also after `grant` or `retire`. Nodes of 0.4.0 cannot be told.

**What is left, and why.** A node that hears neither the cluster nor the command serves the token stale reads from before the cut. Replicas and removed seats are in no roster, so the command cannot find them.

No fix keeps what 0.4.0 promised. Its manual says that stale reads work on a cut-off node, and that such a node keeps the credentials that it last read.

1. Take two runs that are equal until the node is cut off. In the first nothing else happens. In the second the token is revoked.
2. The node gets the same messages in both, so it answers the token alike.
3. In the first run it must serve the token, however long the cut lasts. So it does in the second.

Ending all tokens some time after a cut gives up step 3. Every outage of the majority would then also end the stale reads and watches that are there to outlast one, and the token would still work until that time.
What the token can read is only what it could read before the revocation. `RevokedTokensTest.aReplicaThatIsCutOffRefusesTheToken` is expected to fail.
