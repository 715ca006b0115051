# Opening a mirror had no deadline

**Found by** an independent test of the clients.

**How it showed.** With all nodes frozen, `db.mirror` never returned.

**Cause.** It waited for its watch to pass the listing, and a watch that has started waits for a node for ever.

**Fix.** Opening fails once neither the listing nor the watch has moved for the timeout. A large table may still take longer than that in all.

**Test.** `MirrorDeadlineTest`.

**Cost.** Nothing.
