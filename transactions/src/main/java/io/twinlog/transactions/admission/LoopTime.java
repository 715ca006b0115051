package io.twinlog.transactions.admission;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Shares out the time that the loop may spend on callers' questions, since it must run both logs too. It is counted and not
 * timed, and shared among credentials like a {@link MemoryPool}. Safe on any thread.
 */
public final class LoopTime {
    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    /** So one credential gets a quarter of the loop. */
    private static final long SHARED_NANOS = PERIOD_NANOS / 2;

    private static final long NANOS_PER_QUESTION = 4_000;
    private static final long NANOS_PER_TABLE = 500;

    private final Map<String, Long> spent = new HashMap<>();
    private long spentByAll;
    private long period = Long.MIN_VALUE;

    public synchronized boolean hasRoom(String credential, long nowNanos) {
        advanceTo(nowNanos);
        Long own = spent.get(credential);
        return own == null || own < SHARED_NANOS - spentByAll;
    }

    /** @param tables how many names or ids must be looked up, or values encoded */
    public void chargeQuestion(String credential, int tables, long nowNanos) {
        charge(credential, NANOS_PER_QUESTION + NANOS_PER_TABLE * tables, nowNanos);
    }

    /** A byte takes about a nanosecond. */
    public void chargeAnswer(String credential, int bytes, long nowNanos) {
        charge(credential, bytes, nowNanos);
    }

    private synchronized void charge(String credential, long nanos, long nowNanos) {
        advanceTo(nowNanos);
        spent.merge(credential, nanos, Long::sum);
        spentByAll += nanos;
    }

    private void advanceTo(long nowNanos) {
        long current = Math.floorDiv(nowNanos, PERIOD_NANOS);
        if (current > period) {
            period = current;
            spent.clear();
            spentByAll = 0;
        }
    }
}
