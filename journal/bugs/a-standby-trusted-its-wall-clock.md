# A standby trusted its wall clock

**Fixed.** **Found by** an independent test of the standby.

**How it showed.** After the standby's clock stepped back, a plain `promote` took an old fence for a new one, lost a commit and left two primaries. Another step hid 15 s of lag, and a switch then left no primary.

**Cause.** Both compared a stored time of the wall clock with the present one.

**Fix.** `LinkNews` notes the record's serial when an order first comes, and counts the link's rounds from there. The lag is the greater of what the wall clock and the steady clock say. A switch fences nothing until it has seen the link write. See [the design](../standby.md#proofs-without-clocks).

**Cost.** A promotion waits for three rounds in place of one. A link polls a fenced site every 50 ms to make up for that.

**Test.** `TakenBackFenceTest` and `SiteClocksTest`.
