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
    /** Nobody counts here with more than it could have by itself, so that its debt holds up no other. */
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
        long own = spent.merge(credential, nanos, Long::sum);
        spentByAll += withinShare(own) - withinShare(own - nanos);
    }

    private static long withinShare(long nanos) {
        return Math.min(nanos, SHARED_NANOS / 2);
    }

    /** Each period pays off an equal share of what each credential has spent. */
    private void advanceTo(long nowNanos) {
        long current = Math.floorDiv(nowNanos, PERIOD_NANOS);
        if (current > period) {
            long share = SHARED_NANOS / (spent.size() + 1);
            spent.replaceAll((_, own) -> own - (current - period) * share);
            spent.values().removeIf(own -> own <= 0);
            spentByAll =
                    spent.values().stream().mapToLong(LoopTime::withinShare).sum();
            period = current;
        }
    }
}
