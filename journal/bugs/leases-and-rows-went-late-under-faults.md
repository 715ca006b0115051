# Leases and rows went late under faults

**Not reproduced.**

**Found by** [an independent test](../recorded-check-0.6.md) that recorded clients' requests, with up to three faults at once.

**How it showed.** A lease's row was seen 20 s after its time, and the p99 of expiry's lateness was 46 s. Both include outages, and recoveries in those runs took up to 39 s.

**Tried.** In the simulator, rows and a lease of 3 s fell due during three kills, pauses, cuts or hangs of the disks, each of up to 20 s. In all of 400 runs the rows were gone a second after the cluster was back, and the lease 7 s later.

**Likely cause.** Nothing is deleted while nothing commits. A failover also lengthens a lease, and time does not count for disk rows while every machine is down. All three are needed so that nothing ends early.

**Test.** `LatenessTest`.
