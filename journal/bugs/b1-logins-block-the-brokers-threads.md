# Logins blocked the broker's threads

An independent test with real brokers found it. In an outage, AMQP logins held every I/O thread, and idle MQTT devices were dropped. In a storm of connects, the pool filled with logins.

**Cause.** The login module made a blocking read, with the whole timeout, on whichever thread Artemis called it.

**Fix.** An MQTT login is read beforehand, with no thread. JAAS is synchronous, so a new login of another protocol must either wait or have all users in the broker's heap, which millions of users rule out. It waits for at most a second. After one such wait none waits, until a probe is answered.

**Test.** `ClusteredBrokersTest.connectedClientsLoseNothingWhileTwinlogIsDown` shows the refusals. No test in the build times the waits.

**Cost.** A login of another protocol is refused if Twinlog takes over a second, where it had five.
