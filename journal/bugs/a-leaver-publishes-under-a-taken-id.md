# On Aedes, a client published under another user's ID by leaving early

**Found by** an independent test of Aedes.

**How it showed.** Under `%c/#`, bob sent a CONNECT with the ID of ada's connected device and a message, and closed. The message arrived.

**Cause.** Only the taking of an ID checked its owner, and a client that has left takes none.

**Fix.** The adapter asks whether another user has the ID's connection or session. It also publishes nothing after a denial. No limit is checked, since such a client takes no place.

**Cost.** Those messages wait for one more request, and are dropped if it fails.

**Test.** "a client that leaves is not heard …" in `adapters/test/early-packets.test.js`.
