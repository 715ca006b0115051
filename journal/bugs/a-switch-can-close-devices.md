# A switch of sites can close devices

**Open.** Found while the standby was built.

**How it shows.**

- An agent that restarts within 4 to 35 s of a switch closes the devices whose tickets are older than the last change of any user.
- RabbitMQ's agent closes all connections if it was down during a forced switch, or started after the last commit that the new site has.

**Cause.** The new site's change log has none of the old site's changes. So it cannot say what a user lost after a ticket's version, or what a forced switch has undone. The agent then closes what it cannot vouch for.

**What has been tried.** Agents renew all tickets after a switch, 3,000 a second and within half a minute, which is the reason for that time. A fixed half minute had kept small fleets waiting too (`TicketRenewalTest`). An agent that runs through a forced switch [remembers what it undid](a-forced-switch-closed-rabbitmqs-connections.md).
[Copying the change log itself](../standby.md#options-that-were-not-built) would end the first case. The standby's own log will not do: it has no old rows, and it merges the commits of a round, which hides a user that was disabled and enabled again.

Four more designs were weighed on paper, and none was built, since each ends only a part:

| design | what it leaves |
| --- | --- |
| The agent gives its adapter a signed mark of how far it has enforced, at each change of a user | An agent that is down or frozen across the switch |
| The standby marks the rows that it merged, and the broker judges a ticket by the new rows of the standby's own log | A ticket from before the first copy. It also needs a watch from a standby's version |
| The broker asks the old site for its log | A forced switch, and an old site that has been copied again |
| Running brokers write each loss to a table, which the link copies | A switch during which no broker ran. Every loss costs a commit for each broker |

The first two together would leave only an agent that was down from before the copy until after the switch.

**Tests.** `SiteSwitchTest`. It also fails the line `agents` of `twinlog faults standby --tls`, and so of `faults all --tls`: with 12 switches and 8 restarts of agents in four minutes, 1,483 of about 11,000 admitted devices were closed without cause. That check was left as strict.
