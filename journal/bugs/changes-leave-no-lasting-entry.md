# Some changes left no lasting entry in the audit trail

After about 10,000 changes through one node, a tenant's further ones were only counted. An ordinary batch of new devices is enough, and a mandate could spend that ration with notes that change nothing. One with `inspect` could write such notes too.
`users import`, `sessions assign`, `stop-waiting` and `forget`, and `brokers finish-upgrade` had only their commits, which the change log keeps for a day. An import can make an administrator of every broker.

**Cause.** What a node had done shared a ration with what callers merely say. Those commands are no routes, and only routes were noted.

**Fix.** A node's changes have a line of their own with no ration, since each took a commit. A mandate alone can write no note. Those commands note what they did, and an import does so for each batch.

**Tests.** `AuditTrailTest.noNumberOfChangesKeepsACredentialsNextOneOut`, and in `ManagementTest`, `commandsThatAreNoRouteLeaveALastingEntryToo` and `aMandateCannotWriteInTheAuditTrail`.
