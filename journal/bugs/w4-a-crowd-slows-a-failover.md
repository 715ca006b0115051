# A crowd of clients slows a failover (partly fixed)

- **How it showed.** With 5,000 clients and three nodes on four cores, a busy client had no commit for 5 to 26 s after the lock manager was killed.
- **Cause.** The new lock manager was registered within half a second. It then spent most of its time on small messages, so one round of its sockets took nearly a second, and each client needed several rounds.
  Each was told that there was no leader, that there was one, and that it should ask again. Each pinged twice a second meanwhile, and a second attach made the answer to the first useless.
- **Fix.** A follower keeps the attach that it refuses, and grants it when it takes over. In a crowd, clients send that attach ahead of time, and then stay quiet for 2 to 4 s. Pings back off, and the timers of a process's clients share their wake-ups.
- **Cost.** One of 5,000 clients that is cut off from a working lock manager takes a few seconds longer to find a detour.
- **Test.** `ReconnectTest.aCrowdNeedsNoHandshakeWhenTheLockManagerDies`, and `FairnessTest.anAttachThatAFollowerRefusedIsGrantedOnceItLeads`.
- **A wrong guess.** At first a client asked again if a node named itself as the leader, as a safeguard. A node did that whenever it won one log before the other, so every client asked again.
- **What is left.** See [the figures](../fair-shares.md#on-real-processes). On cores that other work also filled, leases still ended.
  No test is expected to fail, because the result depends on the speed of the processors.
