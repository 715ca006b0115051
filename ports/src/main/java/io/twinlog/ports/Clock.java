package io.twinlog.ports;

import org.jspecify.annotations.Nullable;

/** Time. No promise about data depends on it; only timeouts and leases do. */
public interface Clock {
    /** Never goes back. Its origin means nothing, but it is not negative. */
    long nowNanos();

    /** Milliseconds since 1970. It may jump. */
    long wallMillis();

    /** Null if the machine does not tell. */
    default @Nullable Uptime uptime() {
        return null;
    }

    /**
     * For the loop alone: the time for which it has worked or garbage was collected, or else for which the node's other
     * threads have filled its processors, whichever was longer.
     */
    default long workNanos() {
        return 0;
    }
}
