package io.twinlog.server.warmup;

/**
 * Tells whether displaced clients are still flooding back after a failover or a reset. A warm-up then would make its node
 * fall behind, and an overloaded lock manager waits for such a follower. Time is counted in samples, four to a second.
 */
final class SurgeDetector {
    static final int LONGEST_SURGE = 240;
    /** A short stall does not end a surge. */
    private static final int CALM_SAMPLES = 4;

    private static final double TIMES_USUAL = 1.5;
    /** A node has cores to spare below this many commits in a sample. */
    private static final long LEAST_COMMITS = 5_000;

    /** A node that first sees a later epoch before this position was restarted in its reset. */
    private static final long YOUNG_POSITION = 1_000_000;

    private long position;
    private long registration;
    private int samples;
    private double usualCommits;
    private long sinceChange = LONGEST_SURGE;
    private long calm = CALM_SAMPLES;

    /** @param latestRegistration zero while the epoch has had no lock manager */
    void add(long epoch, long latestRegistration, long latestPosition) {
        boolean changed = latestRegistration != registration;
        if (changed && (registration != 0 || (epoch > 1 && latestPosition < YOUNG_POSITION))) {
            sinceChange = 0;
        }
        long commits = changed ? 0 : latestPosition - position;
        boolean high = ++sinceChange < LONGEST_SURGE && commits > Math.max(LEAST_COMMITS, TIMES_USUAL * usualCommits);
        calm = high ? 0 : calm + 1;
        if (sinceChange >= LONGEST_SURGE) {
            samples = Math.min(samples + 1, LONGEST_SURGE / 16);
            usualCommits += (commits - usualCommits) / samples;
        }
        position = latestPosition;
        registration = latestRegistration;
    }

    boolean isSurging() {
        return calm < CALM_SAMPLES;
    }
}
