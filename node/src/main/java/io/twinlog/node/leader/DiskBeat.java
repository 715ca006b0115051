package io.twinlog.node.leader;

import java.util.concurrent.TimeUnit;

/**
 * Spaces out small batches of disk commits while the memory log is busy. Each batch makes every node flush, and stops every node's
 * workers for its publish. That costs the memory calls more the more there are, and the less room they leave. See journal/disk-beat.md.
 */
final class DiskBeat {
    /** It stays below the period of the {@link Settler}, whose entries would otherwise need flushes of their own. */
    static final long LONGEST_NANOS = TimeUnit.MILLISECONDS.toNanos(16);

    /** So many commits share a batch's cost well enough. */
    static final int FULL_COMMITS = 16;

    private static final long SHORTEST_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Below this rate there is no beat. Above it, the beat grows with the square of the rate. */
    private static final double BUSY_POSITIONS_PER_NANO = 75_000 / 1e9;

    private long sampledNanos;
    private long sampledPosition;
    private long beatNanos;

    DiskBeat(long position, long nowNanos) {
        sampledPosition = position;
        sampledNanos = nowNanos;
    }

    /**
     * How long after the last batch one of so many commits is due.
     *
     * @param position the end of the memory log
     */
    long nanosFor(int commits, long position, long nowNanos) {
        if (nowNanos - sampledNanos >= SAMPLE_NANOS) {
            double load = (position - sampledPosition) / BUSY_POSITIONS_PER_NANO / (nowNanos - sampledNanos);
            beatNanos = load < 1 ? 0 : Math.min(LONGEST_NANOS, (long) (load * load * SHORTEST_NANOS));
            sampledPosition = position;
            sampledNanos = nowNanos;
        }
        return commits < FULL_COMMITS ? beatNanos : 0;
    }
}
