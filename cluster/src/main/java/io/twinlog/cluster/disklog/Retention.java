package io.twinlog.cluster.disklog;

import io.twinlog.cluster.membership.ClusterContext;

/**
 * How much of the disk log a node keeps. While a running node is behind it keeps more, so that a checkpoint is not
 * fetched in vain. Every node does, so that must never fill a disk: one slow node would stop them all.
 */
final class Retention {
    private static final int MOST_TIMES_THE_USUAL = 38;
    /** The log gets one part in this many of the room that there would be without it. */
    private static final int PARTS_OF_THE_ROOM = 4;

    private final ClusterContext context;
    private long affordable = Long.MAX_VALUE;
    private long probeAt;

    Retention(ClusterContext context) {
        this.context = context;
    }

    long bytesToKeep(long keptBytes, boolean someoneIsBehind) {
        long usual = context.settings.sizes().diskLogBytes();
        if (!someoneIsBehind) {
            return usual;
        }
        if (keptBytes > usual && context.now() >= probeAt) {
            probeAt = Long.MAX_VALUE;
            context.ports.logStore().probe(room -> {
                affordable = (room + keptBytes) / PARTS_OF_THE_ROOM;
                probeAt = context.now() + context.intervals.patience();
            });
        }
        return Math.clamp(affordable, usual, MOST_TIMES_THE_USUAL * usual);
    }
}
