# An absent agent cannot judge a switch

**Open.** It is what the [stamps](../row-stamps.md) leave of [a wider bug](a-switch-can-close-devices.md).

**How it shows.** A broker or agent is stopped or cut off through a switch of sites.

- A user that has only gained something meanwhile, such as a role or a second password, loses its devices. They can log in again.
- So does one in whose row a program wrote a column of its own meanwhile, or [up to 5 s before an agent stopped](each-stamp-reached-every-device.md).
- RabbitMQ's agent closes all connections if any user or permission changed meanwhile. So it does if it was down during a forced switch, or started after the last commit that the new site has.

**Cause.** The new site's change log has none of the old site's changes. A stamp says that a row has changed, but not how: the user may have been disabled and enabled again.
RabbitMQ keeps no ticket for a connection, so its agent has no stamp to compare, and it must also know which permissions were lost.

**What would fix it.** [Copying the change log itself](../standby.md#options-that-were-not-built) would end all but the forced switch. It has not been built.
An agent that runs through a forced switch [remembers what it undid](a-forced-switch-closed-rabbitmqs-connections.md).

**Tests.** `SiteSwitchTest.andIfItsBrokerWasAwayByThen` and `rabbitMqKeepsUnchangedUsersThoughItsAgentMissedTheSwitch`, which are expected to fail.
