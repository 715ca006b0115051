# A wrong row is served until a comparison finds it

**Open.** Found by a review.

**How it shows.** Faulty memory changes a stored row before its block's checksum is made. The node serves it until `verify` runs. The same holds for a schema that went wrong under 0.6.0 or before, which a reset then [gives to every node](a-reset-spreads-a-wrong-schema.md).

**Why no node can end it alone.** A checksum in each row would only make the window shorter, since the bit can flip before that one is made too. The node then has just the state of one that was given that value. Only another node can tell, so every read would have to ask a majority. A stale read asks nobody, and an answer that has been given cannot be taken back. Watches and mirrors [get a gap](a-mirror-keeps-a-wrong-row.md).

**Test.** `DisputeTest.aWrongDiskRowIsNotServedBeforeAFullComparison`, which is expected to fail.
