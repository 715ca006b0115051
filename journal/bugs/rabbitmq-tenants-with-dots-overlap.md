# On RabbitMQ, the topics of the tenant `a.b` lie within those of `a`

**Open.** Found by a review.

**How it shows.** Under `%t/#`, a user of the tenant `a` gets what a user of `a.b` publishes.

**Cause.** RabbitMQ has one key for `a/b/x` and `a.b/x`. For users the agent looks the shorter name up. Tenants have no table to look in.

**Why it is open.** Giving a tenant with a dot nothing would lock out every tenant that is named as a domain. A fix needs an index of the users by tenant.

**Test.** "a tenant with a dot" in `rabbitmq.test.js`, which is expected to fail.
