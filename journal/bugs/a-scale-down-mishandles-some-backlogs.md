# A scale-down of Artemis mishandles some backlogs

**Open.** Found by an independent test of [the fix for its sessions](a-clean-start-misses-a-scaled-down-queue.md). None of it is new in 0.9.0.

| how it shows | cause | what a fix needs |
| --- | --- | --- |
| The backlog of a filter with a wildcard breaks the scale-down off (AMQ222181), or all of it arrives with one topic | Artemis sends each message to the address that it is going through. It breaks off without the plugin too | A change in Artemis |
| A device that subscribes at the peer meanwhile can break it off. With 300 devices, 3 runs of 6 did | Artemis looks for a queue, and then fails if it cannot make it | The peer could refuse lasting sessions until the scale-down is over |
| A message of QoS 2 that the device had got, and not acknowledged, comes again | Its number stays behind, and only a retirement sets such messages aside | The leaving broker would do that once its consumers have closed, of which no plugin is told in time |
| A backlog goes to `$twinlog-undelivered` when the peer's older session of that ID expires | It was put in that session's queue | The queue would outlast the older session, as a group's does |

After a break, the rest is still in the leaving broker's journal. None of these fixes has been tried.

**Tests.** In `StopsAndReturnsTest`, each expected to fail: `aScaleDownKeepsTheBacklogOfAWildcard`, `aMessageOfQos2ThatWasOnItsWayAtAScaleDownDoesNotComeAgain` and `aBroughtBacklogOutlastsThePeersOlderSession`. The race has none.
