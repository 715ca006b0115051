# The message of a client that sent and left was lost

An independent test with real brokers found it. CONNECT, PUBLISH and DISCONNECT in one write, and a close, delivered nothing.

**Cause.** `Turnstile` dropped the packets that it held when the socket closed.

**Fix.** It goes on checking such a client, gives its packets to Artemis, and reports the close only when Artemis has worked through them. Netty takes a closed pipeline apart, so `ArtemisSide` calls the handlers directly.

**Test.** `ClusteredBrokersTest.aClientThatSendsAndLeavesIsHeardButDisplacesNobody`.

**Cost.** The plugin reads three private fields of Artemis, and refuses to work with a version that lacks them.
