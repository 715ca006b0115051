# By default a tenant could gain more than it may give

- **Found by** a review of the manual.
- **How it showed.** A tenant's credential could set the password of its user that an operator had made an administrator. Its new users had every tenant's topics until the first permission, and `brokers init` after a drop of the permissions opened every topic again.
- **Cause.** Each was a documented default.
- **Fix.** To set a password or enable a user, the tenant must be able to give all the roles, patterns and topics that the user has. A user that it adds while all topics are open is confined to the tenant's. `brokers init` needs `--allow-every-topic` after a drop.
- **Cost.** Until the first permission, a tenant cannot set the password of a user that an operator added.
- **Test.** `TenantSafetyTest.aTenantCannotTakeOverAUserThatHasMoreThanItMayGive` and `aTenantsNewUserHasOnlyItsTopicsAndOtherUsersLoseNone`, `DroppedPoliciesTest`.

Refusing to add users before the first permission was the other choice. It would have stopped every tenant's tool in a cluster without permissions, where confining the one new user takes nothing from anybody else.
