# A new client's revoked token waited for the primary

**Fixed.** **Found by** a review.

**How it showed.** No link ran, so the standby still took a token that the primary had revoked. A new client with both sites' addresses got "not the primary" until each call's deadline.

**Cause.** The client went to the only site that let it in. It knew the other's refusal, but not whether that was its primary or a rebuilt, empty cluster.

**Fix.** A primary's refusal names the id that its pair shares. If most of that site's nodes refuse so, the standby's `unavailable` becomes their `unauthenticated`.

**Cost.** Eight more bytes in that reply. Stale reads go on at the standby until the revocation has succeeded, as before.

**Test.** `SitePairingTest`.
