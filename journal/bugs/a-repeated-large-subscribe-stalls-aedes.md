# A repeated SUBSCRIBE of many filters stalls Aedes

**Open.** Found by an independent test of the fixes to Aedes.

**How it shows.** On Aedes, a repeated SUBSCRIBE of 10,000 filters takes over 30 s.

**Cause, by reading.** The whole session is read for each filter.

No fix has been tried, and it has no test yet.
