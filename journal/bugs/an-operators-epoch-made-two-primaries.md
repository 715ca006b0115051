# An operator's epoch made two primaries

**Fixed**, before its release. **Found by** the first test of `seats lost` at a paired site.

**How it showed.** After a forced switch the old site came back short of a seat. `seats lost --epoch-above` got the highest epoch that a client had seen, as the manual says, which was the new site's.
The old site then took writes in the new one's generation, and the link could fence neither.

**Cause.** A bound raised the generation and kept the role. But only a promotion may make a primary of a generation, or two can share it.

**Fix.** A bound from a later generation brings a cluster up fenced. A restored cluster is new, and still begins as a primary.

**Cost.** If the other site is lost, the operator must also run `promote --force`.

**Test.** `LostSeatsTest`.
