# A grant could hide in a cut audit entry

A credential with 24 grants of `read` and then `admin:*` was recorded as one that only reads, ending in `...`. So was a permission whose last topic was `#`, and a user's roles behind a name of 600 characters.
Over the seat's port a tenant could also add an argument that its operation does not take, and so push the kicked client ID out of the entry.

**Cause.** Every entry was cut at 512 characters, and it listed any known argument that the request had.

**Fix.** The target of what was done may have 40,000 characters, which the longest rights fit. An entry has only its operation's own arguments. A tenant's change of over 4,096 characters is refused, so none is ever cut.
Refusals, and what a tool without `admin:*` says of itself, stay at 512, since they cost their caller nothing. The waiting entries and each commit of them are now bounded by size too.

**Tests.** `ManagementTest.noGrantHidesBehindOthersInTheAuditTrail`, `AuditTrailTest.longNotesWaitInBoundedRoomAndGoInSmallCommits`.
