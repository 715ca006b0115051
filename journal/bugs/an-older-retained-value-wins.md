# Aedes retained the older of two values

- **Found by** an independent test of the fixes to brokers.
- **How it showed.** While the agent was paused, a device set a value and left. A value from just before stayed retained.
- **Cause.** [An earlier fix](a-held-retained-message-overwrites-a-newer-one.md) dated the messages of a client that left by its CONNECT, and those of one that stayed by their handling.
- **Fix.** Each held packet is dated by the read that brought it.
- **Test.** "a held retained message is as old as its own arrival" in `adapters/test/aedes-on-redis.test.js`
