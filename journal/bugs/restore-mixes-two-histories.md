# A restore mixed two histories that shared their versions

- **Found by** an independent test of continuous backups, on real processes.
- **How it showed.** Every disk was put back to a snapshot without `--disk-restored`, and `backup --follow` took a new full backup. A restore to a version or a time among the lost commits then reported success, and gave the snapshot's rows. With the flag it gave the right ones.
- **Cause.** Full backups and files of changes were chosen by version, as if versions only grew within a folder.
- **Fix.** `History` splits the files where versions go back. A restore picks one history, and uses only full backups that lie on its chain. It refuses a version that both have passed, and a time between them.
- **Test.** `RestorePlanTest.historiesWhoseVersionsOverlapAreKeptApart`
- **Cost.** In such a folder, a file of changes is read once more for each full backup, and a full backup that is newer than all changes must be named to be used.
