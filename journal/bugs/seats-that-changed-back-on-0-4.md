# A seat that missed a change back on 0.4.0 never rejoined after an era

- **Found by** an independent test of the core.
- **How it showed.** On 0.4.0 a seat was added, another stopped, and the first removed again. The rest rebooted into 0.5.0, and went on after `seats lost`. The stopped seat returned on its intact folder, and called the others "of another history" for good.
- **Cause.** `Peer.changedSeatsWithout` needs a mark to see that the seats changed back, and changes below feature level 4 leave none. The rosters' revisions cannot tell, since an era makes them jump.
- **An attempt that failed.** The seat followed an era that had taken over a log at least as long as its own commits. But founders that ran on from snapshots from before the growth look just the same, and a seat with commits that they lacked then followed them too.
- **Fix.** Such a folder is never judged against a cluster that has gone on. [The migration](../feature-level.md#dropping-levels-4-and-5) waits for every seat, or for `seats lost`. A seat that comes later rejoins empty, and keeps its files.
- **Cost.** The late seat copies the tables, and its old files take room until they are deleted.
- **What that missed.** A seat that came while there was no lock manager was taken for one that a power cut had kept from storing the level. It stored the level, and was then judged as before.
  It now rejoins empty if the others have an era, which proves that they went on, and it would call them another history. Letting it wait for a lock manager instead failed: a restarted seat waited for its answer, so there never was one.
- **Tests.** `SeatsChangedBackTest` has both histories, and `OldFoldersTest` the wait. `scripts/test-upgrade data` does it with folders that 0.4.0 wrote.
