# A node that goes back to 0.4.0 counts as rebooted

**Found by** a review. It costs only time, and is left as it is.

**How it shows.** Release 0.4.0 reads a count of flushes only if it has 32 bytes, and this release writes 63. So the first start after a downgrade is checked with the other seats. A rolling downgrade passes that check by itself. If a node of three is down, it waits for that one or for `seats lost`.

**Why it stays.** 0.4.0 cannot read that a count is parked, or which disks have come to the path. A count that it accepted would vouch for [folders that this release knows not to trust](folders-left-on-the-old-machines.md).
