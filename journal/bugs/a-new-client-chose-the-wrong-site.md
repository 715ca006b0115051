# A new client could choose the wrong site

**Found by** an independent test of the standby.

**How it showed.** A client had both sites' addresses, and all answered.

- If its first call was a read or a watch, an old site that was not yet fenced could answer it. The client then stayed there, and wrote there.
- A lost site was rebuilt as an empty cluster with no credentials. Until `standby start`, 6 of 10 new clients took that for their cluster.

**Cause.** Only the attachment to a lock manager waited for the other site, and any answer binds a client. An empty cluster gave it no reason to wait.

**Fix.** A connection holds every call until the site is chosen, as it already did until the welcome. A cluster with no tables says so in its welcome. The client then asks its other addresses too, and prefers a pair.

**Cost.** While an address that is no seat's is silent, a new client's first reads wait up to a second, as its writes did. That now also holds at a cluster with no tables.

**Tests.** `NewClientsTest`.
