# One change of permissions cut an adapter off for good

**Found by** an independent test of the brokers.

**How it showed.** With 12,000 devices of 300 topics, a removed topic stayed allowed, a disabled user stayed connected, and nobody got in.

**Cause.** Each event repeated all of its connection's topics, and all were written at once. The agent closed the socket at 256 MiB, and the adapter's resumptions filled it again.

**Fix.** A line with topics is made only when the adapter has read the earlier ones, and a connection has at most one such event waiting. Short lines, such as a close, go past those. A set of topics is sent once, with gaps for the names, and the adapter shares it among its connections. It resumes 1,024 at a time.
Writing at that pace showed that Netty 4.2 fails a write that has to wait on a half-closed socket, so the agent writes to such a socket itself.

**Cost.** The adapter fills the gaps at each check of a topic.

**Test.** `AgentTest.anAdapterThatIsBehindGetsEachConnectionsLatestRightsHoweverLongTheyAre` and `RightsTemplateTest`.
