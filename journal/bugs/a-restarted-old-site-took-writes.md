# A restarted old site took writes

**Fixed.** **Found by** an independent test of the standby.

**How it showed.** After a forced switch the old site started with no link running. A new client that reached it first had a write acknowledged, which the primary lacked.

**Cause.** Only a link could tell a primary that it was replaced.

**Fix.** A paired primary stores the epoch in which it last knew. In any later one it serves only stale reads, until a link has looked at the other site or the operator forces it. It asks as a revocation does, so a link of 0.8.0 answers too.
A wait in the client was the other choice. It would stop every new client whenever the standby is down, and miss HTTP and clients with one site's addresses.

**Cost.** After a reset, the first write passed 0 to 0.6 s after the seats were ready, in four runs on loopback. With the link or the standby down, a reset needs an operator. A primary that is only cut off is not reset, which is [an open bug](a-cut-off-old-primary-takes-writes.md).

**Test.** `ReplacedPrimaryTest`.
