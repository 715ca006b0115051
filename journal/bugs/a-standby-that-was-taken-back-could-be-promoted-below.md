# A standby that was taken back could be promoted below its primary

**Fixed**, and never released. **Found by** an independent test of the standby's fixes.

**How it showed.** A primary was forced back, gave its standby up and revoked a token. `start` paired the two again, and the primary was lost before a link had run. The forced promotion gave lower epochs, the token worked again, and a link later fenced the new primary.

**Cause.** [Taking a standby back](a-forced-return-outranked-its-standby.md) told only the primary. The standby kept its old generation and its old credentials.

**Fix.** `start` first raises the standby above the primary, and holds its credentials as for disks that went back. Both are one commit, and the pairing follows only if the primary is still in the same epoch. The link ends the hold once it has caught up.
Putting the site back to `copying` was the other choice. But a link drops such a site's tables by itself if the change log has a gap.

**Cost.** The standby resets once, and takes only the root token until it has caught up.

**Test.** `OddSwitchesTest` and `RevocationsTest`.
