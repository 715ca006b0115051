# An ended session's queue can survive on Redis

**Open.** Found by an independent test of the fixes to Aedes.

**How it shows.** On Aedes with Redis, an ended session's messages can reach the next session if the old connection was still acknowledging.

**Cause, by reading.** `RedisSessions.discard` deletes the stamp even if the queue stayed.

No fix has been tried, and it has no test yet.
