# The wills of a dead Aedes pass by denials and revocations

**Open.** Found by an independent test of Aedes.

**How it shows.** Two brokers share Redis, and one is killed. The other publishes its devices' wills, though one's topic has been denied and another's user disabled.

**Cause.** Such a will comes to `authorizePublish` with no client, and names no user. It was checked only when its device connected.

**Tried.** Nothing was built. Deleting the stored will at a change of rights would miss changes after the broker's death. The will must carry something like a ticket, which any agent can judge. Today only the agent that issued a ticket accepts it.

**Test.** "a dead broker's will is dropped if its topic is denied, though its device stays away" in `adapters/test/aedes-cluster.test.js`, which is expected to fail.
