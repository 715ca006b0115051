# A removed seat honoured a revoked token for ever

**Found by** an independent test of rights.

**How it showed.** Its node was left running, and served stale reads to the token.

**Cause.** It hears of no further change, and kept its list.

**Fix.** A node that knows that it has no seat takes only root.

**Test.** `RevocationTest.aRemovedSeatTakesOnlyRoot`.

**Cost.** None.

**What is left.** A node that was cut off when its seat was removed does not know it, and takes tokens [for ten minutes](a-cut-off-node-honours-a-token-for-ever.md).
