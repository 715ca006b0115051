# Without RabbitMQ's statistics, a ban leaves its device connected

**Found by** an independent test of bans, on RabbitMQ 3.10 and 4.

**How it shows.** With `management_agent.disable_metrics_collector = true`, `devices ban` succeeds, the device stays, and the agent logs nothing.

**Cause.** By reading, the list of connections then has no client IDs, and the agent spares every one.

**Why it is open.** No fix has been tried.

**Test.** None yet.
