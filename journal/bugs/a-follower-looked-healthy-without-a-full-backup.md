# A follower looked healthy with a folder that could not be restored

- **Found by** an independent test of the backups.
- **How it showed.** Its only full backup was deleted, and it went on reporting an age of seconds. Another saved nothing after a gap, since its one `--connect` address was gone.
- **Cause.** It looked only at its last file. Its copier knew only the given addresses, and it warned only once.
- **Fix.** `FolderAudit` plans a restore and reads its files, at the start and whenever others change the folder. On a fault the follower says so, reports no age, and takes a new full backup. The copier uses every known seat, and warnings repeat each minute.
- **Cost.** The newest full backup and the later changes are read once at each of those times, on a thread of their own.
- **Test.** `ContinuousBackupTest.aFollowerReplacesAFullBackupThatIsDeletedThoughItsFirstSeatIsGone`
