# `brokers finish-upgrade` does not see an agent of 0.7.0 that serves RabbitMQ

**Found by** a review of the known limits.

**How it shows.** The command succeeds, and that RabbitMQ then admits no new client ID until its agent is upgraded.

**Why it is open.** Such an agent writes nothing that names it or its version. See [the arguments](../no-fix-arguments-agent.md).

**Test.** `BrokerVersionsTest.theLastStepSeesAnOlderAgentThatServesRabbitMq`, which is expected to fail.
