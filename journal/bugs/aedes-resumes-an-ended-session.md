# Aedes resumed a session that a clean start had ended

**How it showed.** A device stored a session on Aedes, made a clean start on another broker, and came back. It got its old session, or that session's messages, in any of these cases:

1. The agent's answer came after `timeoutMs`, or was lost with the socket.
2. Aedes kept its sessions outside its process, and died during the admission. Or its store failed just then.
3. The device came back to another Aedes with the same store. The first one would later discard the new session.
4. The store clears only messages that its process has numbered, as the one for Redis does. Aedes's `emptyOutgoingQueue` numbers none.

**Cause.** The admission took the stale mark out of `mqtt_sessions` before the broker had discarded anything. The mark also named a broker, where the session belongs to a store.

**Fix.** There is one order: discard, remove the mark, let the device in. An admission leaves the mark, and the adapter's request `discarded` removes it. A crash before that only has the next admission discard again, and no new session exists yet.
Each Aedes notes its name in its store, and an admission lists all the stale brokers, so any Aedes acts for those that share its store. The adapter numbers each queued message before it clears it.

**What failed.** The first fix sent an event before it removed the mark, and kept the news in two sets in memory. That ended only the first case. The event and both sets are gone.
A session's number, stored by the broker beside the session, would need no request. It was not built, since every broker would need a place for it.

**Cost.** One more request for each stale session. Aedes reads its store once more for each client with a lasting session, and refuses the client ID `$twinlog`.

**Test.** `adapters/test/lost-answers.test.js` and `stored-sessions.test.js`, with real agents and Aedes. Each case failed before its fix. The store is Aedes's own, kept across brokers, with the Redis store's rule taken from its source.
With a real Redis, cases 2 and 3 also failed before and passed after. Case 4 did not fail there: that store drops the queue with the last subscription, so only a session without one would keep it.
A clean start that is refused for its will failed too, until `Sessions` kept the refusing broker in the record.
