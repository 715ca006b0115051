# Where the time goes at full size

## The question

The target is nine voters with TLS in three zones, holding 100 million devices. That is 250 GiB of nodes, so one machine has held only three of them, with no network between.
With nine on machines of their own, how long do the load, the wave, a failover at peak, a lost zone and a rejoin take, beside the least that those machines could need? Are the machines computing, sending, on disk or waiting meanwhile, and which finish last?

The smallest cluster that answers it has nine machines of 32 GiB, and one for the driver, which keeps 32 B for each of 196 million client IDs.

That run showed commits of 30 ms on idle machines. Is that the way that entries travel, or the window? A second set of nine, with few devices, switches each of them within one run.
