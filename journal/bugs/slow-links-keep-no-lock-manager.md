# Links with round trips of a second keep no lock manager

**Open.**

**Found by** `twinlog faults all-narrow --tls --nodes 5 --rate 500`, with seed 245563618699089.

**How it shows.** The scenario narrows every link to 1 Mbit/s, with a queue of about a second. Commits take over 400 ms, and the lead moves again and again. No answer is wrong.

**Cause.** Leaders and candidates wait for answers only about as long as `--silence-ms`, whatever round trips they have seen. A node also gives up a new connection after 500 ms. Flow control holds the logs back, but not the answers and watches that share the link.

**Tried.** [Slower beacons](beacons-fill-narrow-links.md). In one run a lock manager then followed within 4 s, but did not last.
A second attempt measured round trips from beacons, and lengthened the waits of elections, leaders and hand-overs while a majority was slow. The test below then passed in 37 seeds of 40. In two of the others the lock manager lasted, but the client kept turning from one detour to the next before its attach was answered.
The scenario still failed: the lead moved after 1 s, before the slowness could be noticed, and 5,210 calls failed. That attempt would also replace a silent leader up to 6.4 s later after such a spell. It is not in this release.
A third counted a path as slow only past a whole `--silence-ms`, and had the client keep a detour until its attach was answered. On one seed it kept a lock manager with round trips of 300 to 600 ms, but the commit failed at 1 s and 2 s. It is left out too.

**Test.** `NarrowLinksTest.aMajorityCommitsThoughItsRoundTripsTakeASecond`, which is expected to fail.
