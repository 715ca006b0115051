package io.twinlog.protocol;

import java.util.List;

/**
 * The result of a {@link Command.ReadChanges} that names tables: whole transactions of one epoch, in commit order.
 *
 * @param isGap the changes that come next are no longer known
 * @param through no change up to this version is still to come
 * @param epoch that of the commits that it covers, whichever tables they wrote, or zero if there are none
 * @param sureThrough no commit that a reset has moved to the end of that epoch had been published by this position
 * @param seen for the next call, which goes on after {@code through}
 */
public record ChangePage(
        boolean isGap, Version through, long epoch, long sureThrough, HistoryPosition seen, List<Run> runs) {
    /** Changes of one table, with the columns that it had then. */
    public record Run(Table table, List<Reply.Change> changes) {}

    /** What it takes to hold its changes. */
    public long heapBytes() {
        return runs.stream()
                .mapToLong(run -> Reply.Changes.heapBytes(run.changes))
                .sum();
    }

    /** Whether it is a gap that ends in an epoch which the log has left behind, so that no watch can go on from there. */
    public boolean endsBeforeTheLog() {
        return isGap && seen.history().epoch() != through.epoch();
    }

    public static ChangePage gapThrough(Version version, HistoryPosition seen) {
        return new ChangePage(true, version, 0, 0, seen, List.of());
    }
}
