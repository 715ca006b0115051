# A forced switch closed all of RabbitMQ's connections

**Fixed**, before its release. Found while the standby was built.

**Cause.** A forced switch brings a gap, since it may undo changes. RabbitMQ keeps the answers that a connection has had, and the agent took any gap to mean that anybody may have lost anything.

| option | |
| --- | --- |
| Pass over that gap, as the other brokers do | They check each connection's password against the present row. The agent has no passwords, so an undone user would stay connected |
| Close whoever logged in after the last commit that was kept | A fleet that shares one user would lose all its connections |
| **Undo the lost changes** | Chosen |

**Fix.** The agent keeps the last 10,000 changes of users and policies. At such a gap it asks the new site for the last commit that it has, and runs the later changes backwards through the usual rules.
A login can be read ahead of the watch, so each is kept until the watch has passed it, and any that is left is checked again. If the agent's memory does not reach back to that commit, it [closes everybody](an-absent-agent-cannot-judge-a-switch.md).

**Cost.** A small record for each login, for about a tenth of a second.

**Test.** `SiteSwitchTest`.
