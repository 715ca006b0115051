# A start without --discard dropped a new table

**Fixed.** **Found by** an independent test of the standby.

**How it showed.** A table was made while `standby start` waited for a slow primary, and was dropped.

**Cause.** One call checked that the site was empty, and a later one dropped everything. The check for replicas had the same gap. By reading, so had a link that began a first copy again while another link finished it.

**Fix.** The order carries its conditions, and its commit checks them under the lock of the schema. If it is refused, the command undoes the primary's pairing.

**Test.** `SiteAnswersTest`, for the table.
