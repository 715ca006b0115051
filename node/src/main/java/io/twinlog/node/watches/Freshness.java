package io.twinlog.node.watches;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Keeps proving that this node has applied all that was acknowledged a moment ago. Knowing a leader proves nothing of
 * the kind: the node may lag far behind it, or the leader may itself be cut off.
 */
final class Freshness {
    private static final long ASK_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Longer than a failover takes. */
    private static final long LONGEST_DOUBT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Consumer<Runnable> whenCurrent;
    private long askedNanos;
    private long provedNanos;

    /** @param whenCurrent runs an action once this node has applied all that was acknowledged until now, or never */
    Freshness(Consumer<Runnable> whenCurrent) {
        this.whenCurrent = whenCurrent;
    }

    /** For as long as nobody depends on it. A watch starts only on a node that has just been proved current. */
    void assume(long nowNanos) {
        askedNanos = nowNanos;
        provedNanos = nowNanos;
    }

    long provedNanos() {
        return provedNanos;
    }

    /** Asks for the next proof if one is due, and returns whether the last is recent. */
    boolean check(long nowNanos) {
        if (nowNanos - askedNanos >= ASK_PERIOD_NANOS) {
            askedNanos = nowNanos;
            whenCurrent.accept(() -> provedNanos = Math.max(provedNanos, nowNanos));
        }
        return nowNanos - provedNanos <= LONGEST_DOUBT_NANOS;
    }
}
