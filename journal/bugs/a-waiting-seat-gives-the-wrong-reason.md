# Seats that waited to migrate their folders gave the wrong reason

- **Found by** `scripts/test-upgrade data`, before any release had it.
- **How it showed.** Two seats with folders of 0.4.0 waited for the third. Their status told the operator to upgrade every node to 0.7.0, and did not name the command that ends the wait.
- **Cause.** Nodes with no leader had begun to probe each other, to [learn their round trips](../link-health.md). Below level 6, any message but a report passes for one from a release that is too old.
- **Fix.** A node sends no probes until its folder is migrated.
- **Cost.** None.
- **Test.** The part "a late seat of 0.4.0" of that script.
