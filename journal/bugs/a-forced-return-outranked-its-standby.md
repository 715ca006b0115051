# A site that was forced back outranked its standby's promotion

**Fixed.** **Found by** an independent test of the standby.

**How it showed.** With no link running, the primary was fenced, forced back and lost. The standby's forced promotion then gave lower epochs.

**Cause.** Each site sees the same, whichever of two forced promotions came first. So no rule that a site applies alone can put the later one above. A generation from the clock does not fit into 53 bits, and clients follow only a rise in the generation.

**Fix.** A site that is forced back serves only once a link has raised the other site above it, or the operator has given that up. `start` now takes such a standby back without a new copy.

**Cost.** Taking a fenced site back while the other is out of reach needs `standby forget` as well.

**Test.** `OddSwitchesTest`.
