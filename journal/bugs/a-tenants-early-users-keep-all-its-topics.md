# A tenant's early users kept all of its topics for good

- **Found by** an independent test of the day's fixes, before their release.
- **How it showed.** Users that a tenant added before the first permission could read each other's topics after it, and kept them when they moved to another tenant or the list was narrowed. With no list they had no topic.
- **Cause.** [An earlier fix](a-tenant-gains-more-than-it-may-give.md) copied the tenant's `--topics`, which is a bound, into a lasting permission of each such user. It also loosened the test that saw those rows.
- **Fix.** Nothing is copied. The request is refused, with the commands that end the refusal. Clearing the copies at the first permission would have needed a mark in the table, and one commit over all of them.
- **Cost.** In a cluster with no permissions, a tenant's tool stops until the operator runs one command.
- **Test.** `TenantSafetyTest.aTenantAddsNoUserWithEveryTopicUntilTheOperatorSaysSo`. `ManagementTest.aTenantsPermissionsAndLimitsReachNoOther` is strict again.
