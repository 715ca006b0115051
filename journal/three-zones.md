# The wave in three zones

## The question

Beats, lazy followers and a thread for each core were all tuned over loopback. Does their gain survive a network on which a round trip takes 2 ms and sending costs processor time?
The aim is 60,000 transactions a second with p99 within 20 ms. We also want the highest rate, and the bytes that cross between zones.

Nine nodes of four cores and a driver do not fit on 32 cores, and loopback has neither delay nor such costs. So this needs ten machines.
