# On RabbitMQ, a right that ended by a gain went on

**How it showed.** A user got a role with a denial, or one that confined it, and went on receiving the topics that it had lost. The user `x.y` went on receiving `x/y/#` after the user `x` had been added.

**Cause.** `Losses` took for a loss only what a change had taken out of a row.

**Fix.** When a user's roles change, the agent compares its topics by the former and the present ones, and closes its connections if it has fewer. `DottedNames` notes the users and tenants that have used a name with a dot, and reports those that come to lie within another.

**Cost.** A change of roles begins a sweep, and a login of that user just after it waits a quarter of a second.

**Test.** "a new role closes its user's connections only if …" and "a shorter name ends the subscriptions …" in `rabbitmq.test.js`.
