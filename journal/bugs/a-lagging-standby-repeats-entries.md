# A lagging standby repeats entries of the trail

**Open.** Found by a review of [the fix for small pages](small-pages-repeated-the-trail.md).

**How it shows.** A reader goes from the primary to a standby that has yet to copy all that it has read. It gets those entries again as they arrive.

**Cause.** The first answer's `next` is a version of the standby, and says nothing of what the reader has had.

**What would fix it.** `next` could carry both versions, which changes its format. To give back the primary's version until the standby has passed it would make each poll read through all copied entries.

**Test.** `AuditResumptionTest.aStandbyThatIsBehindTheReaderRepeatsNothing`, which is expected to fail.
