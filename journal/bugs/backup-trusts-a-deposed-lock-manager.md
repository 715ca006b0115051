# `backup` could lack acknowledged commits, or hold rows that were in doubt

- **Found by** a review.
- **How it showed.** Only in a unit test. `backup` asks every seat how far the log is committed, and takes the highest answer. If the real lock manager did not answer, and a deposed one did, a node that was behind could serve the backup.
  And a node that `verify` had found to differ, but that kept its disk, served backups like any other.
- **Cause.** A node answered by its own belief that it led. `BackupSource` asked only whether its node was ready.
- **Fix.** A node gives its position only after a majority has confirmed it, as for any read. A node that withholds a disk table neither begins nor continues a backup.
- **Cost.** One commit of the memory log for each backup.
- **Tests.** In `BackupSourceTest`: `aLockManagerGivesItsPositionOnlyOnceAMajorityConfirmsIt` and `aNodeInDoubtNeitherBeginsNorContinuesABackup`.
