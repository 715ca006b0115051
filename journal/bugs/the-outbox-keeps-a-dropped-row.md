# A file of the tables kept a dropped row in the outbox

- **Found by** an independent test of backups, as a lead.
- **How it showed.** A backup just after a table's last write flushed the tables. A minute after the table's drop, one of those files still had the row.
- **Cause.** `Reclaimer` merged only the dropped range, and the commit had also been in the engine's outbox.
- **Fix.** It merges the engine's keys too.
- **Cost.** One more small merge for each batch of drops, or of cuts of the change log.
- **Test.** `DroppedTableTest.norDoesAFileKeepTheOutboxThatCarriedItsRow`
