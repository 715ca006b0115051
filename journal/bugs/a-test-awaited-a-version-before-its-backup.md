# A test waited for a version from before its first backup

- **Found by** two runs of every test, in each of which `ContinuousBackupTest` hung.
- **How it showed.** The test read the cluster's version, and waited until that version could be restored.
- **Cause.** A full backup begins with a commit to the audit trail, and holds that commit. In the second run it was 1.19. The folder restored to 1.19 and 1.25, and rightly refused each earlier version that was tried.
  Before the audit trail, a quiet cluster had no commit between the test's read and the backup.
- **Fix.** The test waits for the first full backup, and only then reads the version. The first fix missed one of the places.
- **Seen beside it.** The refusal of 1.10 says that the backup "was taken after version 1.8", which is true and reads like a contradiction. It now says that the backup also holds the commits that were on their way.
