# Without RabbitMQ's statistics, a ban left its device connected

**Partly fixed.** Found by an independent test of bans, on RabbitMQ 3.10 and 4.

**How it showed.** With `management_agent.disable_metrics_collector = true`, `devices ban` succeeded, the device stayed, and the agent logged nothing.

**Cause.** The list of connections then has no client IDs, and the agent spared every one.

**Fix.** A connection for which RabbitMQ names neither a protocol nor a client ID goes by its user. It is closed if that user has logged in with the banned ID in the last minute, or is one of the ID's users in `mqtt_last_users`.
At first that was only the last one, which missed a device if another user had since had its ID on another RabbitMQ. Now each user that another follows keeps a row of its own for 91 days.

**Cost.** Only with the statistics off: the user's other connections are closed too, once for each ban and at each start of the agent while the ban lasts. They can connect again at once. A login that changes an ID's user writes one more row, in the same commit.

**What is left.** The record names nobody once a clean session has been connected for 91 days. To close every connection for a ban of an ID with no record would end that, and would drop a whole fleet for one mistyped ID.
To renew the records of each user that is connected would keep for ever every ID that a fleet with one user has made up. Neither was built.

**Test.** "without statistics, a ban closes the connections of its device's user" in `rabbitmq.test.js`, whose last part is expected to fail.
