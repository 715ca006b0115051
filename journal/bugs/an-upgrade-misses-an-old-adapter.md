# `brokers finish-upgrade` did not see an old adapter behind a new agent

**Found by** a review of the known limits.

**How it showed.** The command succeeded, and that broker then admitted nobody.

**Cause.** It looked only at the devices' rows, which the agent writes.

**Fix.** An agent keeps a row in `mqtt_handovers`, under its lease, from an older adapter's first device until its socket closes.

**Cost.** None. [An old agent for RabbitMQ](an-upgrade-misses-an-old-agent-for-rabbitmq.md) is still missed.

**Test.** `AgentTest.theLastStepOfAnUpgradeSeesAnOlderAdapterUntilItHasGone`.
