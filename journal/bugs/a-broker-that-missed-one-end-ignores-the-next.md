# A broker that missed one clean start ignores the next

**Open.** Found by an independent test of the fixes to Aedes.

**How it shows.** An Aedes that lost its link to Redis across a clean start can go on queueing for the ended subscription.

**Cause, by reading.** `SubscriptionNews` passes over the later news.

No fix has been tried, and it has no test yet.
