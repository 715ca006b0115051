# `revoke` reported success while a cut-off node honoured the token

**Found by** an independent test of rights.

**How it showed.** A minute later that node still served stale reads to it. Release 0.5.0 mended this for seats, but not for read replicas and removed seats.

**Cause.** At first the command only slept. Then it asked the seats, and no roster named the other nodes.

**Fix.** From feature level 5 every node has the lock manager record it in the disk table `_credential_holders` (`HolderRecord`), and takes tokens only once it has applied that commit.
A command that takes a right away reads the table in the same transaction, so it either finds a node, or that node has the change before it takes any token.
It tells each node, and fails with the names of those that do not confirm (`Confirmations`). A replica that stops, and a seat that learns of its removal, refuse tokens and then have their rows deleted. `credentials forget` deletes any other.

A refusal of the command's own token counts as a confirmation only from a node that took that token just before the change. Another may never have heard of it, and still take an older one.

| option, weighed and not built | why not |
| --- | --- |
| End all tokens some time after a cut | A cut-off node cannot tell a revocation from an outage, so stale reads would end in every outage |
| Keep the records in `_credentials` | Each start of a replica would be a change of the credentials, at which nodes that have just returned close all connections |
| Keep them in the roster | It travels in gossip, and replicas have no limit in number |

**Tests.** `RevokedTokensTest.aReplicaThatIsCutOffServesOnAndStaysRecordedOverAReset` and the four after it, which replace a test that asked a cut-off replica to know of a revocation.
`RevocationTest.theCommandWaitsForAReplicaUntilItHasLeftOrIsForgotten` uses real nodes.

**Cost.** The commands also fail while a seat is stopped, or a dead replica is not yet forgotten, since those look like a cut. A node's first start needs one disk commit, and each start a round trip, before it takes tokens.
Each node asks again every 10 s, which writes nothing. A node goes by its name and address, so a process whose successor has taken both must be stopped.
