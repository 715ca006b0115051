# A stopped follower kept dropped values readable

- **Found by** an independent test of the fixes.
- **How it showed.** While any continuous backup was behind a drop, every credential with `backup:*` could read the dropped column's values, or the dropped table's rows.
- **Cause.** The cluster knew how far each follower was, but not whose it was.
- **Fix.** From feature level 6, half of a follower's id comes from its credential's name, and only a caller's own followers count. The entry that all shared at level 5 has no owner. It goes with the first report, which replaced it at that level too.
- **Cost.** A follower that comes back under another credential's name, after such a drop, takes a new full backup.
- **Test.** `DropsAndBackupsTest.aFollowerThatHasStoppedOpensThemToNobodyElse`
- **Below level 6** the disk log had one entry for all followers, which could name no owner. No cluster runs there since 0.8.0.
