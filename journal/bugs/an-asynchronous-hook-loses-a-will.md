# An asynchronous hook loses a will in an outage

**Open.** Found by an independent test of the fixes to Aedes.

**How it shows.** On Aedes with an asynchronous `authorizePublish`, a will is lost if the agent is down.

**Cause, by reading.** The adapter takes it for a dead broker's will.

No fix has been tried, and it has no test yet.
