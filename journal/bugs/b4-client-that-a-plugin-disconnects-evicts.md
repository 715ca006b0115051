# A client that another plugin turned away by closing its connection evicted the owner

- **Found by** an independent test with real brokers.
- **How it showed.** A plugin disconnected one user as its session was made. That user never got in, but the ID's owner was closed in 8 of 20 tries.
- **Cause.** Only an exception counted as a refusal, and the close reached `Turnstile` after the admission was sent.
- **Fix.** A connection that is [destroyed](a-destroyed-connection-goes-unnoticed.md) in the trial session is refused. One that is only closed takes no ID, since `Turnstile` catches up with its socket first. The trial with real brokers now passes.
- **Test.** `ClusteredBrokersTest.aClientThatAnotherPluginRefusesDisplacesNobody`
