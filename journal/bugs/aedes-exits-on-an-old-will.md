# Aedes exited when it swept up a will on a denied topic

**Found by** an independent test of the brokers.

**How it showed.** It ended with an unhandled error, and dropped every device.

**Cause.** Aedes checks a dead broker's will with the ID's present client, and emits a denial as its own error.

**Fix.** The adapter turns such a will into an empty message on a topic to which no client can subscribe. Aedes has no way to skip one.

**Cost.** The broker's own `published` hook sees that message.

**Test.** "a dead broker's will…" in `adapters/test/aedes-cluster.test.js`.
