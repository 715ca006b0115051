# On RabbitMQ, the topics of the tenant `a.b` lay within those of `a`

- **Found by** a review.
- **How it showed.** Under `%t/#`, a user of the tenant `a` got what a user of `a.b` published.
- **Cause.** RabbitMQ has one key for `a/b/x` and `a.b/x`. For users the agent looked the shorter name up. Tenants have no table to look in.
- **Fix.** Once a tenant with a dot uses a shared virtual host, the agent reads all users' tenants and watches for new ones. While `a` is among them, `a.b` gets nothing from a rule that has its name.
- **Cost.** The first such question waits for a scan of the users. Later scans average under 1,000 rows a second, so `a.b` gets its topics back some time after `a` has gone.
- **Test.** "a tenant with a dot" in `rabbitmq.test.js`
