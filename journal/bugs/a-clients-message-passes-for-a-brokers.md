# A client's message passed for a broker's

- **Found by** an independent test of the fixes to brokers.
- **How it showed.** With a program's own `authorizePublish`, one message to `$SYS/sub/rm` ended Aedes.
- **Cause.** That hook replaces Aedes's ban on `$SYS/`, where the brokers of a store tell each other of subscriptions.
- **Fix.** The adapter refuses messages and wills to every topic on which it, Aedes or a store listens.
- **Test.** "no client publishes to the topics by which the brokers talk" in `adapters/test/aedes-on-redis.test.js`
