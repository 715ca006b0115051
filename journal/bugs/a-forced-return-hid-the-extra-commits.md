# After a forced return, the other site's commits could not be exported

**Found by** an independent test of the standby.

**How it showed.** The standby was promoted, took commits and was lost, and the fenced site was forced back. When the first returned, `export` said "the other site has not taken over from this one", and the link advised `start --discard`. A site with no extra commits needed a new copy too.

**Cause.** The last shared commit was read from the new primary's progress, which a fence or a new standby erases. And a site that is forced back has followed nobody.

**Fix.** Each site keeps the `Branch` of its last promotion: its place in the other's log, and its own first epoch. The later of the two branches gives the last shared tables, as a place in each log.

**Cost.** About 45 bytes in the site's record.

**Tests.** `OddSwitchesTest`.
