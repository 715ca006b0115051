# A zone whose links faltered made calls late for as long as it did

**How it showed.** Nine nodes stand in three zones, and the links of one zone stall for 300 ms in every 500. The other two zones hold six good voters, and all the clients. From 2 s to 6 s into the stalls, the slowest call in the simulator still took 158 ms in one case and 311 ms in the other, with and without the lock manager in that zone. No answer was wrong.

**Cause.** There were three. The lead left only after an examination of 3.2 s or more. A client went back to its preferred reader as soon as that answered again.
And a read whose question to the lock manager was lost in the hand-over waited 500 ms for its client to give up.

**Fix.** [One measure of a link's health](../link-health.md) moves the lead at the second stall, and a client's reads at the first. A follower asks the new lock manager again for the reads that wait.

**Cost.** A lock manager with calls looks at the clock every 5 ms, and probes nine nodes twice as often. A client with reads in flight ticks every 10 ms instead of 25.

**Test.** `FalteringZoneTest`, with stalls of 80 to 1,500 ms in each direction. On real processes, `twinlog faults zones` and `twinlog bench measure faltering-zone` or `faltering-leader`.
