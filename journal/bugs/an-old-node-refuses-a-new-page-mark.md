# During an upgrade, a node of 0.4.0 refused the `next` of a newer node

**Found by** a review of [the fix for listings](s5-a-listing-skips-rows.md).

**How it showed.** An HTTP listing that moved from an upgraded node to an old one got `bad_request`. No row was skipped.

**Cause.** `$of` carried the order of its pages, at any feature level.

**Fix.** `PageMark` leaves the order out below level 4.

**Test.** `HeldLevelTest`.

**Cost.** Until the level rises, the order of an HTTP listing is unchecked, as in 0.4.0.

Since 0.8.0 no cluster runs below feature level 6. This code and its tests are gone.
