# A switch of sites can close devices

**Open.** Found while the standby was built.

**How it shows.**

- An agent that restarts within about 35 s of a switch closes the devices whose tickets are older than the last change of any user.
- RabbitMQ's agent closes all connections if it was down during a forced switch, or started after the last commit that the new site has.

**Cause.** The new site's change log has none of the old site's changes. So it cannot say what a user lost after a ticket's version, or what a forced switch has undone. The agent then closes what it cannot vouch for.

**What has been tried.** Agents renew all tickets within half a minute of a switch, which is the reason for the 35 s. An agent that runs through a forced switch [remembers what it undid](a-forced-switch-closed-rabbitmqs-connections.md).
[Copying the change log itself](../standby.md#options-that-were-not-built) would end the first case. The standby's own log will not do: it has no old rows, and it merges the commits of a round, which hides a user that was disabled and enabled again.

**Test.** `SiteSwitchTest`.
