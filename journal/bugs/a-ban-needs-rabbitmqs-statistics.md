# Without RabbitMQ's statistics, a ban left its device connected

**Partly fixed.** Found by an independent test of bans, on RabbitMQ 3.10 and 4.

**How it showed.** With `management_agent.disable_metrics_collector = true`, `devices ban` succeeded, the device stayed, and the agent logged nothing.

**Cause.** The list of connections then has no client IDs, and the agent spared every one.

**Fix.** A connection for which RabbitMQ names neither a protocol nor a client ID goes by its user. It is closed if that user has logged in with the banned ID in the last minute, or is the ID's last one in `mqtt_last_users`.

**Cost.** Only with the statistics off: the user's other connections are closed too, once for each ban and at each start of the agent while the ban lasts. They can connect again at once.

**What is left.** The record names the wrong user if another has since had the ID on another RabbitMQ, and nobody once a clean session has been connected for 91 days. To close every connection for each ban would end that, and would drop a whole fleet for one device.

**Test.** "without statistics, a ban closes the connections of its device's user" in `rabbitmq.test.js`, whose last part is expected to fail.
