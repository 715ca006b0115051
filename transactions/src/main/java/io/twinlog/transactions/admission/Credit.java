package io.twinlog.transactions.admission;

import java.util.concurrent.TimeUnit;

/**
 * How many calls one client may send. A call that waits on the node until its time is up costs a refusal, or is answered too late, while one that
 * waits in the client can be dropped for nothing. So a client may queue what the {@link FairQueue} has lately run for it
 * in a small part of its timeout. Heavy calls therefore get little credit, and light ones much. See journal/fair-shares.md.
 */
public final class Credit {
    private static final int LEAST_WINDOW = 4;
    private static final int FIRST_WINDOW = 64;
    private static final int PARTS_OF_TIMEOUT = 5;
    private static final int LONGEST_TIMEOUT_MS = 500;

    private long window = FIRST_WINDOW;
    private long taken;
    private long granted;

    // The present period, which lasts as long as a call should wait at most.
    private long beganNanos;
    private long takenBefore;
    private long longestWaitNanos;
    private int shortestTimeoutMs = Integer.MAX_VALUE;

    /** Whether the client had no call here at some time in it. */
    private boolean ranDry;

    public Credit(long nowNanos) {
        beganNanos = nowNanos;
    }

    /** A call has left the queue. */
    public void onTaken(int timeoutMs) {
        taken++;
        shortestTimeoutMs = Math.min(shortestTimeoutMs, timeoutMs);
    }

    /**
     * Ends a turn, whose first call had waited this long. Returns true if the client should now be sent a {@link #grant}.
     *
     * @param leavesNone whether the client has no more calls here
     */
    public boolean endTurn(long waitNanos, boolean leavesNone, long nowNanos) {
        ranDry |= leavesNone;
        longestWaitNanos = Math.max(longestWaitNanos, waitNanos);
        long targetNanos =
                TimeUnit.MILLISECONDS.toNanos(Math.clamp(shortestTimeoutMs, LONGEST_TIMEOUT_MS / 4, LONGEST_TIMEOUT_MS))
                        / PARTS_OF_TIMEOUT;
        boolean nearDeadline =
                longestWaitNanos > TimeUnit.MILLISECONDS.toNanos(shortestTimeoutMs) / PARTS_OF_TIMEOUT / 2;
        // The calls of a client that runs dry have waited for a slow pass, and not for each other. Fewer would wait as
        // long.
        boolean queues = longestWaitNanos > targetNanos / 2 && (nearDeadline || !ranDry);
        long calls = taken - takenBefore;
        window = queues ? window : Math.max(window, 2 * calls);
        if (nowNanos - beganNanos >= targetNanos) {
            if (queues) {
                // Less than a turn's worth slows a client whose round trips are long, so only a deadline justifies it.
                long least = nearDeadline ? LEAST_WINDOW : Math.min(window, FIRST_WINDOW);
                window = Math.max(least, calls * targetNanos / (nowNanos - beganNanos) + 1);
            }
            beganNanos = nowNanos;
            takenBefore = taken;
            longestWaitNanos = 0;
            ranDry = leavesNone;
            shortestTimeoutMs = Integer.MAX_VALUE;
        }
        return granted - taken <= window * 2 / 3 || granted - taken > 2 * window;
    }

    /** Returns how many calls the client may have sent in all. */
    public long grant() {
        granted = taken + window;
        return granted;
    }
}
