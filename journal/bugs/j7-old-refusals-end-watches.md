# Refusals of an old token ended watches at the next failover

**Found by** an independent test of the clients.

**How it showed.** A rotated token reached the clients' file five seconds late. They went on, and opened watches and mirrors. When the lock manager was killed, 13 of 30 ended for good with `unauthenticated`.

**Cause.** A node's refusal was kept until that node was asked again, and a client that has found the lock manager asks no other. When that connection broke, the old refusals were a majority.

**Fix.** When a connection that worked ends, `Nodes` forgets the others' refusals, except those of another cluster's nodes.

**Test.** `RefusalTest.refusalsFromBeforeTheTokenWorkedEndNoWatchAtTheNextFailover`.

**Cost.** A client whose token is revoked may need one more handshake with each seat before it gives up.
