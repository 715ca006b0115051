package io.twinlog.ports;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** The limits that an operator has put on one credential. All its sessions on a node share one. Safe on any thread. */
public final class Caps {
    public static final Caps NONE = new Caps(0, 0);

    /** A credential that has been idle may make this much time's worth of calls at once. */
    private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final long nanosPerCall;
    private final long tableBytes;
    private final AtomicLong nextCallNanos = new AtomicLong(Long.MIN_VALUE);

    /** Zero sets no limit. */
    public Caps(int callsPerSecond, long tableBytes) {
        this.nanosPerCall = callsPerSecond == 0 ? 0 : Math.ceilDiv(TimeUnit.SECONDS.toNanos(1), callsPerSecond);
        this.tableBytes = tableBytes;
    }

    /** The size past which it may make no memory table grow, or zero. */
    public long tableBytes() {
        return tableBytes;
    }

    public boolean limitsRate() {
        return nanosPerCall != 0;
    }

    /** Books a call, and returns when it may run. If that is not before its deadline, nothing is booked. */
    public long book(long nowNanos, long deadlineNanos) {
        return nanosPerCall == 0
                ? Long.MIN_VALUE
                : nextCallNanos.getAndUpdate(
                        next -> next >= deadlineNanos ? next : Math.max(next, nowNanos - BURST_NANOS) + nanosPerCall);
    }
}
