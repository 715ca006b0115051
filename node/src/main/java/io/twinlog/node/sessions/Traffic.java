package io.twinlog.node.sessions;

import io.twinlog.node.activity.ConnectionView;
import io.twinlog.transactions.locks.Origin;

/** Who a session is, and what it has asked for. Only its worker changes it, and the origin only before the loop hears of the session. */
final class Traffic {
    final long openedNanos;
    Origin origin = Origin.UNKNOWN;
    long calls;
    long work;
    long lastCallNanos;

    /** Until then a late call is traced only if it is later than the last by far. */
    long quietUntilNanos = Long.MIN_VALUE;

    long lastLatenessNanos;

    Traffic(long nowNanos) {
        openedNanos = lastCallNanos = nowNanos;
    }

    ConnectionView view(long heldBytes, long nowNanos) {
        return new ConnectionView(origin, nowNanos - openedNanos, nowNanos - lastCallNanos, calls, work, heldBytes);
    }
}
