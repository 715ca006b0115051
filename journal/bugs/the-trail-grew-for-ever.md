# The audit trail grew for ever

**Fixed.** **Found by** a review.

**How it showed.** Nothing could delete a lasting entry, and a flood of refusals adds two a minute for each credential and node.

**Fix.** `twinlog audit --trim-through VERSION` deletes rows by ordinary commits, each with a note of how far it got. So backups, copies and comparisons need nothing new, and no upgrade or clock deletes anything.
Only the root token may, so that a stolen administrator's cannot hide its work. A range delete at settlement would be one small commit, but a backup's redo and a resumed copy would each need a special case.

The first try scanned from a cursor, and ended the node: a range's lock reads its start as columns, and these keys are versions. Each commit now scans from the table's start.

An independent test found that a trim could end before the last old entries had reached the store, and that a refused one was recorded as `change site`. It now ends only once it sees a later entry, and a refusal has its name.

**Cost.** Two requests at level 8.

**Test.** `AuditTrailTest`, `StandbysTrailTest` and `SitePairingTest`.
