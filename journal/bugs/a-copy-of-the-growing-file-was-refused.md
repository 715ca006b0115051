# A copy of the growing file was refused as cut short

- **Found by** an independent test of the backups.
- **How it showed.** One in four copies by `scp` did not restore.
- **Cause.** The tool takes the size first, and then read the header of a later append.
- **Fix.** The header lists the file's last 16 lengths within 10 s, and an append changes the size in one step. A last file of exactly such a length is the backup of that moment.
- **Test.** `RestorePlanTest.aCopyWithAnEarlierSizeThanItsHeaderGivesTheEarlierCommits`
