# A revoked token's watch waited for the standby

**Fixed**, and never released. **Found by** an independent test of the standby's fixes.

**How it showed.** A client had both sites' addresses, and no link ran. After a revocation its watch got no data, but did not end.

**Cause.** To [outlast a rebuilt primary](a-rebuilt-primary-ended-watches.md), a client took no refusal as final while the other site welcomed it.

**Fix.** Only another cluster's refusal is passed over. Going by the error's code alone would have brought the old bug back for pairs with credentials, since a rebuilt site knows no token and refuses before it says who it is. So that refusal now names the cluster.

**Cost.** One more reply in protocol version 7. It shows the cluster's random id to a caller with a wrong token.

**Test.** `SitePairingTest`, for a revoked token and for a rebuilt site.
