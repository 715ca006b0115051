# A stopped follower keeps dropped values readable

- **Found by** an independent test of the fixes.
- **How it shows.** While any continuous backup is behind a drop, every credential with `backup:*` can read the dropped values, until the change log has passed them.
- **Cause.** The cluster knows how far each follower is, but not whose it is.
- **Open.** Not yet tried: tie a follower's id to the credential that reports it. A follower that changed its credential would then get a gap.
- **Test.** `DropsAndBackupsTest.aFollowerThatHasStoppedOpensThemToNobodyElse`, expected to fail
