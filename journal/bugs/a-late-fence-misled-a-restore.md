# A late fence misled a restore

**Fixed.** **Found by** an independent test of [the earlier fix](a-restore-lacked-the-other-sites-commits.md).

**How it showed.** A primary was down or paused during a forced switch, and a link fenced it later. After a switch back, `restore --until` a time before that fence succeeded, and lacked what the other site had acknowledged by then.

**Cause.** `CopiedPoints` took any later commit of the same epoch as proof that the site was still the primary. The fence is such a commit.

**Fix.** Only a caller's commit proves it. Otherwise the copied steps decide. That alone would refuse the quiet time before every planned switch, so a step that ends past the point is no obstacle if all its rows are later. Its summaries show that. They show nothing of a first copy's rows, so the step before must be one of a whole standby.

**Cost.** A time between a site's last write for a caller and its fence is refused if the site then needed a new copy, or if the backup has yet to show a copied step. So it is if a link of 0.8.0 made the first step, and that has rows. The refusal names the version to give.

**Test.** `LateFenceTest`.
