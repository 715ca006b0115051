# A repeated SUBSCRIBE of many filters stalled Aedes

**Found by** an independent test of the fixes to Aedes.

**How it showed.** A lasting session repeated a SUBSCRIBE of 10,000 filters, and had no answer in 30 s.

**Cause.** Aedes stores each filter by itself, and the adapter read the whole session for each, to [renew its stamp](a-session-without-its-stamp-outlives-a-clean-start.md).

**Fix.** One renewal serves all the subscriptions before it, and the next waits in proportion to the session's size. That SUBSCRIBE takes 0.2 s.

**Cost.** A timer for each renewal.

**Test.** "a SUBSCRIBE puts back a lost stamp …" in `adapters/test/session-writes.test.js`.
