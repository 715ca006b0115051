# A new session gets messages of an ended subscription

**Open.** Found by an independent test of the fixes to Aedes.

**How it shows.** On Aedes with Redis, another user's new session can get messages that were being queued for the ended one.

**Cause, by reading.** `tellOfEnd` returns while other brokers are still queueing.

No fix has been tried, and it has no test yet.
