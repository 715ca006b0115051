# A new era forgets the ages of backups

- **Found by** an independent test of continuous backups, on real processes.
- **How it shows.** Stop `backup --follow`, and start the only node with `--disk-restored`. Both kinds of `twinlog_backup_age_seconds` are then NaN, which fires neither alert.
- **Cause.** The reports are stored in the change log's outline, which `DiskState.beginEra` erases.
- **State.** Open, with no test yet.
