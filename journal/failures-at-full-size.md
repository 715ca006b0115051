# Failures at full size

This follows [Where the time goes at full size](where-the-time-goes.md).

## The question

With 100 million devices on nine machines, a rejoin took 2.4 times its limit and a lost zone 3.7 times. The stripes of a copy kept step, and slow followers fell out of the log.
Do the changes below bring both within twice their limits, with no follower lost? One machine cannot say: it holds only three such nodes, and has neither unequal links nor hosts that stall.
The smallest cluster that answers it is the same as before, nine machines of 32 GiB and one for the driver.
