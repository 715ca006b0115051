# Links with round trips of a second keep no lock manager

**Open.**

**Found by** `twinlog faults all-narrow --tls --nodes 5 --rate 500`, with seed 245563618699089.

**How it shows.** The scenario narrows every link to 1 Mbit/s, with a queue of about a second. Commits take over 400 ms, and the lead moves again and again. No answer is wrong.

**Cause.** Leaders and candidates wait for answers only about as long as `--silence-ms`, whatever round trips they have seen. Flow control holds the logs back, but not the answers and watches that share the link.

**Tried.** [Slower beacons](beacons-fill-narrow-links.md). In one run a lock manager then followed within 4 s, but did not last. Timeouts that grow with failed elections were not tried, nor a growing pause between pre-votes.

**Test.** `NarrowLinksTest.aMajorityCommitsThoughItsRoundTripsTakeASecond`, which is expected to fail.
