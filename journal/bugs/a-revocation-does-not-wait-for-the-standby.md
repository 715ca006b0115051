# A revocation does not wait for the standby

**Open.** **Found by** an independent test of the standby.

**How it shows.** With the link stopped, `credentials revoke` exits with 0, and the standby goes on taking the token. So does a fenced site that cannot follow.

**What it exposes.** Only rows from before the revocation, since the standby gets commits in order. But a token with `admin:*` can still promote that site.

**Cause.** The command tells the nodes that the primary knows of, and no site has the other's addresses or a credential for it.

**Options.** The standby could refuse tokens once it lags, but it would then serve nothing when the primary is lost. The command could wait for the link's report, and name the standby if none comes.
That needs a command to give up a standby, or every later revocation would fail. Neither is built.

**Test.** `SitePairingTest`.
