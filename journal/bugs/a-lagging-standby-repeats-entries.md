# A lagging standby repeated entries of the trail

**Fixed.** **Found by** a review of [the fix for small pages](small-pages-repeated-the-trail.md).

**How it showed.** A reader went from the primary to a standby that had yet to copy all that it had read. It got those entries again as they arrived.

**Cause.** The first answer's `next` was a version of the standby, which says nothing of what the reader has had.

**Fix.** Until its record has reached the reader's version, a standby answers with no entries and that same version. It reads nothing for that. A `next` with both versions was the other choice, but it changes the format, and is of no use back at the primary.

The reverse mistake was there too. A page could end at a version from before the site became a standby, which then passed for the primary's, so that copied entries were left out. No page ends at one now. An independent test found that a full scan of the store still did, so a page takes up to eight scans, and is refused past that.

**Cost.** Such a reader gets the standby's own entries only once that has caught up or is promoted.

**Test.** `StandbysTrailTest`.
