# A revocation did not wait for the standby

**Fixed**, before its release. **Found by** an independent test of the standby.

**How it showed.** With the link stopped, `credentials revoke` exited with 0, and the standby went on taking the token. So did a fenced site that could not follow.
Reading the code showed two more ways: a standby that `start` had replaced kept its tokens for ever, and one whose disks went back took revoked tokens again.

**Cause.** The command tells the nodes that the primary knows of, and no site has the other's addresses or a credential for it.

| option | |
| --- | --- |
| The standby refuses tokens once it lags | It would serve nothing when the primary is lost |
| The command takes `--other` | Whoever leaves it out has the bug, and needs a second token |
| The command waits until the standby has the commit | A node of the standby that is cut off still takes the token |
| **The command asks in the primary's record, and the link answers** | The link has both sites' tokens already. It asks each seat and recorded holder of the standby |

**Fix.** The last option. `standby forget` ends the wait for a lost site, and `start` replaces no standby until then. `credentials holders` and `forget` now work at a standby.
`start` drops the record of a site's replicas with its tables, so it refuses while there are any.
An era at a standby holds its credentials, and the first round that catches up ends the hold.

**Cost.** Two more disk commits at the primary for each revocation. A standby reads one empty range in each round.

**Tests.** `RevocationsTest` in the simulator, and `SitePairingTest`.
