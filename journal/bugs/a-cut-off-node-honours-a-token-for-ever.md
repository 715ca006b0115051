# A cut-off node honoured a revoked token for ever

- **Found by** a review of the argument that this [has no fix](x2-revoke-succeeds-past-a-cut-off-node.md).
- **How it showed.** A node that was cut off, even one whose seat had been removed, served stale reads to a revoked token until it was stopped. `revoke` failed and named it, but an operator who could not reach it had no remedy.
- **Cause.** It never hears of the revocation, and kept the credentials that it last read.
- **Fix.** A node that has not proved itself current for ten minutes takes only root, until it is back in touch.
- **Cost.** In an outage or a cut of over ten minutes, other tokens get no stale reads and no status from that node. A node that restarts in an outage has always been in that state.
- **Test.** `RevokedTokensTest.nodesThatNeverHearOfARevocationEndEveryTokenInTime`.

## The verdict on the argument

It said that a cut-off node cannot tell a revocation from an outage, so that ending its tokens would end stale reads in every outage.

- **"For ever" falls.** That is a cost, and no proof. A node can refuse after a time by its own clock, with no message from anybody.
- **"At once" stands.** Until that time a cut with a revocation and one without look the same to the node. Only asking the lock manager for every read would tell them apart, and then no read is stale. So `revoke` still fails and names the node.

| option | why it lost |
| --- | --- |
| Ten seconds, so that `revoke` could wait the node out and succeed | Each short outage would end every token, also those of operators and scrapers, when they are most needed |
| Refuse only stale reads | A revoked administrator could still give orders, read the trail and ask for backups there |

What the token can read meanwhile was committed before its revocation. A standby site that cannot reach its primary has a lock manager of its own, so [the command waits for it](../../docs/standby.md#revocations) as before.
