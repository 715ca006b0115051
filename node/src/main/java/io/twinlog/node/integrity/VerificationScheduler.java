package io.twinlog.node.integrity;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Says when the lock manager begins a full comparison for nodes that are in doubt. Each reads all tables, so a node that
 * stays in doubt waits longer and longer for the next.
 */
final class VerificationScheduler {
    private static final long FIRST_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long LONGEST_PAUSE_NANOS = TimeUnit.MINUTES.toNanos(10);

    private final RandomGenerator random;
    private Set<String> waiting = new HashSet<>();

    /** Those who had appealed by the end of the last comparison. */
    private Set<String> heard = Set.of();

    private long pause = FIRST_PAUSE_NANOS;
    private long nextAt = Long.MIN_VALUE;

    VerificationScheduler(RandomGenerator random) {
        this.random = random;
    }

    void add(String node) {
        waiting.add(node);
    }

    /** Returns whether to begin a comparison now. */
    boolean takeDue(long now) {
        if (waiting.isEmpty() || (now < nextAt && heard.containsAll(waiting))) {
            return false;
        }
        boolean afresh = !heard.containsAll(waiting) || now - LONGEST_PAUSE_NANOS > nextAt;
        pause = afresh ? FIRST_PAUSE_NANOS : Math.min(2 * pause, LONGEST_PAUSE_NANOS);
        return true;
    }

    void onComparisonEnded(long now) {
        heard = waiting;
        waiting = new HashSet<>();
        nextAt = heard.isEmpty() ? now : now + random.nextLong(pause / 2, pause);
    }
}
