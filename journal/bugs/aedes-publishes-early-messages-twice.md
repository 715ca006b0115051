# Aedes publishes the messages behind a CONNECT twice

**Found by** an independent test of Aedes.

**How it showed.** A client wrote its CONNECT, two messages and a forbidden one together. A subscriber got both messages twice, also that of QoS 2.

**Cause.** Aedes handled the held packets, and the last closed the client. The adapter looked only afterwards, took it for [a client that had left before its CONNACK](aedes-drops-a-departed-clients-messages.md), and published them again.

**Fix.** The adapter looks just before Aedes handles them.

**Cost.** None.

**Test.** "a message behind a CONNECT is published once, though a forbidden one follows" in `adapters/test/aedes-cluster.test.js`.
