# Aedes closed a returned device at every CONNECT

**Found by** an independent test of Aedes and the agent.

**How it showed.** A device unsubscribed and left while a message was on its way. It visited another broker and came back. From its second connection on, Aedes closed it after the CONNACK.

**Cause.** The waiting message got a packet identifier above 65,535, which is taken off only in a session that is marked as having a backlog. A session with no subscription was not marked.

**Fix.** A device's return always marks its session. Such an identifier is also taken off in any other session, for stores that 0.8.0 has left so.

**Cost.** One more write when a device returns to a session without subscriptions.

**Test.** "is served again, though it had left a message and no subscription" in `adapters/test/moves.test.js`.
