# A switch of sites can close devices

**Open.** Found while the standby was built.

**How it shows.**

- A forced switch closes all of RabbitMQ's connections, even if it undid nothing.
- An agent that restarts within about 35 s of a switch closes the devices whose tickets are older than the last change of any user.

**Cause.** The new site's change log has none of the old site's changes. So it cannot say what a user lost after a ticket's version, or what a forced switch has undone. The agent then closes what it cannot vouch for.

**What has been tried.** Agents renew all tickets within half a minute of a switch, which is the reason for the 35 s. [Copying the change log itself](../standby.md#options-that-were-not-built) would end the second case.
The first also needs the agent to compare the rights that RabbitMQ was given with the present ones.

**Tests.** `SiteSwitchTest`.
