# A zone that loses packets keeps the lead for up to six seconds

**Open.** Found by [the measurements of the rule for zones](../lossy-zones.md#results).

- **How it shows.** The connections of the lock manager's zone stall now and then, each by itself. On three or five nodes, or with no racks named, calls stay late for up to 6 s, where the aim is 2 s.
- **Cause.** The lead leaves once four stalls have been seen while the followers watch. Three nodes have only two links out of the zone.
- **Considered.** Asking for fewer stalls. Even four [moved the lead by chance](stalling-hosts-pass-the-lead-around.md) where all hosts stall. More connections for the probes would find stalls sooner, and were not built.
- **Test.** `FalteringZoneTest.onThreeNodesTheyAreQuickAgainAfterTwoSecondsToo` is expected to fail.
