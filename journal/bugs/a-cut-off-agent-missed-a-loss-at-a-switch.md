# RabbitMQ kept a user that was deleted while its agent missed a switch

**Fixed.** **Found by** a test of the [stamps](../row-stamps.md), which saw one gap where it expected two.

**How it showed.** RabbitMQ's agent was cut off from the primary, a user was deleted there, and the sites switched. The agent went on at the new site and never closed that user's connections. The same held for any other loss of a user or a permission.

**Cause.** The agent took a gap that ends at a new site's start for [that of a forced switch](a-forced-switch-closed-rabbitmqs-connections.md), and counted on a second gap if changes had been missed. Only a watch that polls the change log gets that one. A stream asks the log only as far as the epoch's start, so both its cases look alike.

**Fix.** At such a gap the agent opens a polling watch from where the stream had been. If that gets the second gap, it [closes everybody](an-absent-agent-cannot-judge-a-switch.md). The other brokers already asked in this way.

**Cost.** Two short watches after a forced switch.

**Test.** `SiteSwitchTest.rabbitMqLosesAUserThatTheOldSiteDeletedWhileItsAgentWasCutOff`.
