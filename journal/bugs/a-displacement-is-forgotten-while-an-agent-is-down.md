# A device that is displaced while its agent is down stays, if its successor has left

**Open.** Found by an independent test of restarts of the agent.

**How it shows.** An agent stops. Another broker admits a client with the ID of one of its devices, and that client leaves again. When the agent is back, the first device stays connected. The ID never has two connections from then on. A lasting session is closed all the same, unless both brokers share a store.

**Why it is open.** An agent that stops frees its IDs, so the newcomer displaces nobody, and leaves no row behind. A record of each departure would cost every disconnection a write. No fix was tried.

**Test.** "is closed if another came and went while its agent was down" in `moves.test.js`, which is expected to fail.
