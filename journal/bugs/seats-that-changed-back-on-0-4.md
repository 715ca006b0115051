# A seat that missed a change back on 0.4.0 never rejoins after an era (open)

- **Found by** an independent test of the core.
- **How it showed.** On 0.4.0 a seat was added, another stopped, and the first removed again. The rest rebooted into 0.5.0, and went on after `seats lost`. The stopped seat returned on its intact folder, and called the others "of another history" for good.
- **Cause.** `Peer.changedSeatsWithout` needs a mark to see that the seats changed back, and changes below feature level 4 leave none. The rosters' revisions cannot tell, since an era makes them jump.
- **An attempt that failed.** The seat followed an era that had taken over a log at least as long as its own commits. That ended this bug. But founders that ran on from snapshots from before the growth look just the same, and a seat with commits that they lacked then followed them too.
  Waiting loses nothing, so the change was left out. `SeatsChangedBackTest.seatsDoNotFollowFoundersThatRanOnFromBeforeTheGrowth` fails with it.
- **Since 0.6.0** no cluster runs below level 4, so every new change of the seats leaves a mark. Only folders that 0.4.0 left in this state still wait.
- **Test.** `SeatsChangedBackTest.aSeatThatMissedTheRemovalRejoinsAfterAnEra`, which is expected to fail.
