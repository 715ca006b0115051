# A new era forgot the ages of backups

- **Found by** an independent test of continuous backups, on real processes.
- **How it showed.** Stop `backup --follow`, and start the only node with `--disk-restored`. Both kinds of `twinlog_backup_age_seconds` were then NaN, which fires neither alert.
- **Cause.** The reports are stored in the change log's outline, which an era erases.
- **Fix.** Erasing the log keeps the two times. That covers `recover` too, after which the follower must be started anew. It costs one small row.
- **Test.** `ChangeLogTest.anEraKeepsTheTimesOfBackups`
