# A mirror kept a wrong row after the cluster had repaired it

- **Found by** a review, and then shown in the simulator.
- **How it showed.** A mirror listed a table from a seat that had a wrong row. The seat was rebuilt, and every node served the right row. The mirror said that it followed, and had the wrong one.
  It happened in both kinds of table, whether `verify` or a running checksum found the difference.
- **Cause.** A repair was no commit, so no watch carried it.
- **Fix.** The lock manager commits an `Invalidation` for that kind of table, and a cursor that reads it ends its watches with a gap. A watch that resumes from before it either reads it too, or finds the history gone. So no node keeps a list of repairs.
  It is written only when every node can know what to withhold, and the lock manager's own rows are not in question. Otherwise the new listing could get the wrong row again.
  Each node that learns of a difference asks for the record until it sees one in the log (`Invalidations`). A verdict needs a majority, so the duty outlives the wrong node and the lock manager.
- **Weighed and not built.** A version of each table's last repair would have had to go with every copy and be checked at every start of a watch. A record for each table would spare other tables their gap, but a running checksum names no table.
- **Cost.** One wrong row makes all mirrors of that kind of table list again, sometimes twice. On a tie, a mirror of the tied table stops answering once its client's timeout has passed.
  A node of 0.5.0 takes no notice of the record, and a lock manager of 0.5.0 leaves it to its successor. Clients of 0.5.0 need no change.
- **Test.** `MirrorRepairTest`. Eleven of its twelve cases fail without the fix. In the twelfth every node restarts, which gave a gap already.
