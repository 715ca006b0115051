# A node with a full disk honoured a revoked token

**Found by** an independent test of rights.

**How it showed.** It gave that token rows that were written after the revocation.

**Cause.** The node reads the credentials from its own disk, and kept its old list when that failed.

**Fix.** Every node sees in the memory log that they have changed (`CredentialChanges`). If it cannot read them within 3 s, it takes only root until it can. With no change it needs no disk, so hung disks lock nobody out.

**Test.** `RevocationTest.aNodeThatCannotReadAChangeTakesOnlyRoot`.

**Cost.** Such a node closes all its clients' connections, and they go to other nodes.
