# A flooded agent told devices to try again

**Found by** `scripts/bench-agent`.

**How it showed.** A cold agent refused up to 5% of a flood of admissions as `unavailable`.

**Cause.** An admission that has waited for over a second may not displace a connection that began meanwhile, which could be its own device's next. In a flood that connection has mostly stood further up in the same queue.

**Fix.** Arrivals are numbered (`Arrival.inTurn`), and a late one displaces an earlier one of its own broker. It is still refused if the ID's owner came later, or is on another broker, since it may then be the one that its device has given up.

**Cost.** 16 bytes for each connection.

**Test.** `RegistryRowsTest.aLateAdmissionDisplacesOnlyItsBrokersEarlierArrivals`.
