# The link left a replaced primary unfenced

**Found by** an independent test of the standby.

**How it showed.** After a forced switch the old site returned and took writes beside a running link, if the new site had got another standby, or was fenced itself. So did a primary whose disks were from before a switch.
`switch` at a replaced primary said "this site is the primary", and `start --discard` could give up the newer site for it.

**Cause.** Each of those places had its own idea of which site is newer. The link's held only for two primaries that were still paired.

**Fix.** One rule, `SiteView.supersedes`: a site has been, or has followed, a later primary of the same tables. The link fences a primary that its own standby supersedes, and both commands refuse it.

**Cost.** If the newer site is no primary, none is until the operator promotes one. The link says how.

**Tests.** `OddSwitchesTest`.
