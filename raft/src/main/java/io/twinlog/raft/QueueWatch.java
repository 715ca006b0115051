package io.twinlog.raft;

/**
 * Finds a standing queue between a leader and its majority: two periods in a row in which even the quickest commit was slow. A burst
 * or a pause is no such queue. It then limits the uncommitted bytes to what the link carries in a short time.
 */
final class QueueWatch {
    private static final long LEAST_LIMIT_BYTES = 128 << 10;
    private static final double FADING = 0.95;
    private static final long UNKNOWN = Long.MAX_VALUE;

    private final RaftLog log;
    private final long periodNanos;
    private final long toleratedNanos;
    private long periodBegan;
    private long seenCommit;
    private long committedBytes;

    /** One entry at a time is timed. */
    private long timedIndex;

    private long timedSince;
    private long quickestInPeriod = UNKNOWN;

    /** How long a commit takes with no queue. */
    private long quickest = UNKNOWN;

    /** The quickest commit of the last period, if next to nothing was in flight then. */
    private long quickestDrained = UNKNOWN;

    private long limitBytes = Flow.UNLIMITED.uncommittedBytes();
    private double bytesPerNano;

    /** It fades slowly. If the delay is not of our making, a limit by the last period's rate would lower that rate again and again. */
    private double bestBytesPerNano;

    private boolean wasSlow;

    QueueWatch(RaftLog log, Tuning tuning, long now) {
        this.log = log;
        this.periodNanos = tuning.heartbeatNanos() / 2;
        this.toleratedNanos = 2 * tuning.relayPatienceNanos();
        this.periodBegan = now;
        this.seenCommit = log.commitIndex();
    }

    long limitBytes() {
        return limitBytes;
    }

    /** What was committed in the last period. */
    double bytesPerNano() {
        return bytesPerNano;
    }

    /** Returns true if a period with a standing queue has just ended. */
    boolean observe(long now) {
        for (seenCommit = Math.max(seenCommit, log.baseIndex()); seenCommit < log.commitIndex(); seenCommit++) {
            committedBytes += log.entry(seenCommit + 1).sizeInBytes();
        }
        if (timedIndex != 0 && log.commitIndex() >= timedIndex) {
            quickestInPeriod = Math.min(quickestInPeriod, now - timedSince);
            timedIndex = 0;
        }
        if (now - periodBegan < periodNanos || quickestInPeriod == UNKNOWN) {
            return false;
        }
        bytesPerNano = committedBytes / (double) (now - periodBegan);
        bestBytesPerNano = Math.max(bytesPerNano, bestBytesPerNano * FADING);
        // With next to nothing in flight, slow commits mean that the path itself has become longer. That takes two
        // periods, because one in which the followers paused looks the same, and a backlog would never correct it.
        boolean drained = bytesPerNano * quickestInPeriod <= 2 * LEAST_LIMIT_BYTES;
        quickest = Math.min(drained && quickestDrained != UNKNOWN ? quickestDrained : quickest, quickestInPeriod);
        quickestDrained = drained ? quickestInPeriod : UNKNOWN;
        boolean slow = quickestInPeriod > quickest + quickest / 4 + toleratedNanos;
        boolean queued = slow && wasSlow;
        wasSlow = slow;
        limitBytes = Math.clamp(
                queued ? (long) (bestBytesPerNano * 2 * (quickest + toleratedNanos)) : limitBytes + limitBytes / 4,
                LEAST_LIMIT_BYTES,
                Flow.UNLIMITED.uncommittedBytes());
        periodBegan = now;
        committedBytes = 0;
        quickestInPeriod = UNKNOWN;
        return queued;
    }

    /** The log's last entry is being sent for the first time. */
    void onSent(long now) {
        if (timedIndex == 0) {
            timedIndex = log.lastIndex();
            timedSince = now;
        }
    }
}
