# A seat that missed a change back on 0.4.0 never rejoins after an era (open)

- **Found by** an independent test of the core.
- **How it showed.** On 0.4.0 a seat was added, another stopped, and the first removed again. The rest rebooted into 0.5.0, and went on after `seats lost`. The stopped seat returned on its intact folder, and called the others "of another history" for good.
- **Cause,** from reading. `Peer.changedSeatsWithout` needs a mark to see that the seats changed back, and changes below feature level 4 leave none. The rosters' revisions might tell.
- **Fix.** None was tried.
- **Test.** `SeatsChangedBackTest`, which is expected to fail.
