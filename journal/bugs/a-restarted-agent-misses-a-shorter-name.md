# On RabbitMQ, a connection from before the agent started kept a shorter name's topics

**Found by** reading.

**How it showed.** A device of `a.b` had published under `%u/#`. The agent stopped, and the user `a` was added. The device stayed connected, and could go on publishing among the topics of `a`. The same held for tenants, and if `a` was added only after the agent was back.

**Cause.** The agent closes those that have used their names, and it learned who they were from RabbitMQ's questions. A new agent has had none. Its sweep finds subscribers by their bindings, but a publisher leaves no trace.

**Fix.** An agent that starts takes each connected user to have used all its topics. It closes those whose names lie within another's already, and follows the rest like any that it has answered. The change log was the other choice, but then each new user would begin a listing of all connections and queues.

**Cost.** One read for each connected user at the start, 2,048 between two rounds of closing, and no login waits for them. A user whose permission has long been void is closed once at each start, and can connect again at once.

**Test.** "a shorter name closes a publisher from before a restart …" in `rabbitmq.test.js`, for both moments.
