# `seats lost` put an outvoted disk back to work

- **Found by** an independent test of the operator's tools.
- **How it showed.** A node was killed before it heard its verdict, and came back while other seats were down. After the `seats lost` that the status advised, it served its wrong row.
- **Cause.** A disk that [started against a verdict](d9-verdict-of-divergence-is-forgotten.md) was barred as an old copy, and old copies go on at the operator's word.
- **Fix.** It gives up its vote at once and keeps its files, as it does if it hears the verdict in time.
- **Test.** `DivergenceTest.declaringSeatsLostPutsNoOutvotedDiskBackToWork`
- **Cost.** If the other running seats are no majority, the cluster needs an absent one, or `twinlog recover`.
