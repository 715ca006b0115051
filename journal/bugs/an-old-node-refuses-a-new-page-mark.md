# During an upgrade, a node of 0.4.0 refuses the `next` of a newer node (open)

**Found by** a review of [the fix for listings](s5-a-listing-skips-rows.md).

**How it showed.** An HTTP listing that moves from an upgraded node to an old one gets `bad_request`. No row is skipped.

**Cause.** `$of` now carries the order of its pages, at any feature level.

**Fix.** None yet. `ResultWriter` could leave the order out below level 4, which would leave it unchecked until then.

**Test.** `HeldLevelTest`, which is expected to fail.

**Cost.** Nothing yet.
