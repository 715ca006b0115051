# Late clients and repeated failovers kept a dead holder's lease for ever

**Fixed.** **Found by** an independent test of [the wait for a crowd](z4-a-failover-on-starved-nodes-is-slow.md#the-leases), which caused it. No release had it.

**How it showed.** Each lock manager was frozen after two seconds, and three clients came back 0.5 to 0.9 s after each failover. A lease of 2 s that nobody renewed was still there after 47 s and 15 lock managers. Release 0.8.0 ended it after 5.7 s.

**Cause.** One late client held every inherited lease for two more seconds. The bound of 30 s began again with each lock manager.

**Fix.** A lease waits at most three times what was left of its TTL when the lock manager began. The silence that each one notes in the log uses that up, and a lease that has been silent for its whole TTL waits for nobody.
Since half of each term counts, lock managers serve for about four TTLs and two seconds at most. And it takes five late clients to make a crowd.
On real nodes the same lease now ends after 5.3 s, and after 7.0 s beside eight more holders that renew late.

**Not chosen.** Counting the 30 s from the noted silence would have ended the lease too, but after 30 TTLs of this one.

**Cost.** A crowd's holders get less time if their leases are under 10 s, or if a second failover comes before they are in. Never less than in 0.8.0. A dead holder and one that is kept out look the same, so one bound serves both.

**Tests.** `RepeatedFailoversTest.clientsThatAreLateAfterEachFailoverKeepNoLeaseForEver`, `aFewSlowClientsAreNoCrowd` and `orForThreeTtlsIfThatIsLess`.
