# A failover under a crowd is slow on starved nodes

**Partly fixed.**

**How it showed.** With 5,000 leased TLS clients and three busy nodes on two shared cores, one failover grew into several elections, 35 to 40 s with almost no commits, and up to 1,400 ended leases.

**Cause.** The next heir's warm-up, and the restarted node's start, compilers and handshakes, leave the new lock manager a fraction of the CPU that it needs. Its followers then replaced it, and all clients moved again.
Its slow passes also cut each client's credit to 64 calls for a round trip.

**Fix so far.** [Warm-ups, copies and standby handshakes yield](../background-work.md), and slow passes alone no longer cut credit.

**Cost.** On a busy machine an heir stays cold for longer, and a copy gets only half of the time.

**Open.** In two runs since, with 5,000 and 3,000 clients on cores that other work shared, the failover had one election. But the wave was still behind when each ended, 15 and 12 s after the kill.
In the second, about 800 leases had ended and the lead had moved, most of that while the crowd first connected. Whether pacing the handshakes had a part in that is not known.
The restarted node's start and compilers take a third to half of a core or more, and are not paced.

It also showed [on nodes with three cores of their own](../the-users-case.md#overload), under twelve times the capacity. The lead went to a node that was no heir, and so had no standby connections.
Its 5,000 handshakes took 12 s, but `LeaseKeeper` gives a lease only its TTL and a grace of 1 to 4 s. So 260 leases ended whose holders were waiting to be let in. When an heir took over, none did.
The likely fix is to extend inherited leases, within a bound, while `HandshakeQueue` has a backlog. It was not built.

**Test.** `BackgroundShareTest`, `HandshakeQueueTest` and `CreditTest` cover the parts. The whole has shown only on real, starved cores, and has no test.
