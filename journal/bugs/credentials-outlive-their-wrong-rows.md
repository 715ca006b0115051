# Nodes kept credentials that came from wrong rows

- **Found by** a review, and shown in the simulator. In one try on real processes, the replica dropped the wrong rights without the fix, for an unknown reason.
- **How it showed.** One seat's disk still had the row of a revoked credential, and a replica read it there. After `verify` had rebuilt the seat, the replica still took the token. On a tie, so did the seat.
- **Cause.** A node keeps the credentials on its heap, and read them again only after a write to their table.
- **Fix.** They count as changed when the node begins to withhold their table (`CredentialChanges.onQuarantine`).
- **Cost.** After 3 s, such a node takes only the root token, until it may read the table again. On a tie in `_credentials` that is every node.
- **Test.** `RevokedTokensTest.aRevokedTokenThatAWrongDiskKeptEndsWithTheComparison`.
