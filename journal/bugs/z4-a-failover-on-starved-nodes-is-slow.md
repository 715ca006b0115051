# A failover under a crowd is slow on starved nodes

**Partly fixed.**

**How it showed.** With 5,000 leased TLS clients and three busy nodes on two shared cores, one failover grew into several elections, 35 to 40 s with almost no commits, and up to 1,400 ended leases.

**Cause.** The next heir's warm-up, and the restarted node's start, compilers and handshakes, leave the new lock manager a fraction of the CPU that it needs. Its followers then replaced it, and all clients moved again.
Its slow passes also cut each client's credit to 64 calls for a round trip.

**Fix so far.** [Warm-ups, copies and standby handshakes yield](../background-work.md), and slow passes alone no longer cut credit.

**Cost.** On a busy machine an heir stays cold for longer, and a copy gets only half of the time.

## What is left

In two runs since, with 5,000 and 3,000 clients on cores that other work shared, the failover had one election. But the wave was still behind when each ended, 15 and 12 s after the kill.
In the second, about 800 leases had ended and the lead had moved, most of that while the crowd first connected. Whether pacing the handshakes had a part in that is not known.
A lease still ends if its holder is kept out past the bound below, which a second failover shortens.
The restarted node's start and compilers take a third to half of a core or more, and are not paced.

`twinlog bench measure fleet --nodes 3 --cores-per-node 1` makes such a failover. Whether calls are late depends on the processors, so no test is expected to fail.

## The leases

Leases also ended [on nodes with three cores of their own](../the-users-case.md#overload), under twelve times the capacity. The lead went to a node that was no heir, and so had no standby connections.
Its 5,000 handshakes took 12 s, but `LeaseKeeper` gave a lease only its TTL and a grace of 1 to 4 s. So 260 leases ended whose holders were waiting to be let in. When an heir took over, none did.

**Fix.** The lock manager knows which clients its predecessor had. While those are still arriving, from half a second after it took over, a lease that it has inherited and not heard of lasts until 2 s after the latest. It takes five late clients, and [the wait is bounded](a-crowd-kept-a-dead-lease-for-ever.md) by three TTLs and by 30 s.
A first renewal that comes over half a TTL after the takeover counts as such an arrival too. Without that the fix passed in the simulator and failed on real nodes, where the successor had kept the clients' attaches and granted them all at once.
The first idea was to ask `HandshakeQueue` for its backlog. But anybody can fill that without a credential, and a crowd also waits in the kernel, in proxies and in its own processes.

**Cost.** After a failover at which a crowd is slow to return, a dead holder's lease can end up to 2 s after that return.

**Tests.** `RepeatedFailoversTest.leasesLastWhileTheirHoldersComeBackInTurn` and `aCrowdKeepsAForgottenLeaseForHalfAMinuteAtMost`. `BackgroundShareTest`, `HandshakeQueueTest` and `CreditTest` cover the pacing.
