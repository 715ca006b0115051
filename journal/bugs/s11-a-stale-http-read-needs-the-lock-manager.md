# The first stale HTTP read on a cut-off node failed

**Found by** an independent test of the clients.

**How it showed.** It got `unavailable`, and later ones too.

**Cause.** To type the request's values, the node asked the lock manager for the schema.

**Fix.** A stale request makes an empty stale read instead, whose answer follows the node's own schema.

**Test.** `HttpClusterTest.theFirstStaleReadOnANodeThatIsLeftAloneWorks`.

**Cost.** Nothing.
