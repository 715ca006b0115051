# By default a tenant could gain more than it may give

- **Found by** a review of the manual.
- **How it showed.** A tenant's credential could set the password of its user that an operator had made an administrator. Its new users had every tenant's topics until the first permission, and `brokers init` after a drop of the permissions opened every topic again.
- **Cause.** Each was a documented default.
- **Fix.** To set a password or enable a user, the tenant must be able to give all the roles, patterns and topics that the user has. That goes for a user that it adds too. `brokers init` needs `--allow-every-topic` after a drop.
- **Cost.** Until the first permission, a tenant adds no user and sets no password, unless it may give every topic.
- **Test.** `TenantSafetyTest.aTenantCannotTakeOverAUserThatHasMoreThanItMayGive` and `aTenantAddsNoUserWithEveryTopicUntilTheOperatorSaysSo`, `DroppedPoliciesTest`.

The first fix confined each new user instead of refusing it, and [that failed](a-tenants-early-users-keep-all-its-topics.md).
