package io.twinlog.node.replica;

import io.twinlog.cluster.Logs;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Lets a node that is not the lock manager wait until it has applied every transaction acknowledged before now. All
 * who arrive while one question to the lock manager is out share the next.
 */
final class ReadBarrier {
    private static final long ASK_AGAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private record Confirmed(long position, List<Runnable> waiters) {}

    private final Logs logs;
    private final PeerCalls calls;
    private final Deque<Confirmed> confirmed = new ArrayDeque<>();
    private List<Runnable> unasked = new ArrayList<>();
    private long askAfterNanos;

    ReadBarrier(Logs logs, PeerCalls calls) {
        this.logs = logs;
        this.calls = calls;
    }

    /** The waiter may never be run, so it keeps its own deadline. */
    void await(Runnable waiter) {
        unasked.add(waiter);
    }

    /** Positions mean nothing in another epoch, or while the tables are copied. */
    void clear() {
        confirmed.clear();
        unasked.clear();
        askAfterNanos = 0;
    }

    /** Returns the nanoseconds until it has more to do. */
    long poll(long nowNanos, long appliedPosition) {
        while (!confirmed.isEmpty() && confirmed.getFirst().position <= appliedPosition) {
            confirmed.removeFirst().waiters.forEach(Runnable::run);
        }
        if (unasked.isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (nowNanos < askAfterNanos) {
            return askAfterNanos - nowNanos;
        }
        List<Runnable> waiters = unasked;
        unasked = new ArrayList<>();
        if (!logs.leaderAddress().isEmpty()) {
            askAfterNanos = nowNanos + ASK_AGAIN_NANOS;
            calls.ask(logs.leaderAddress(), PeerCalls.Question.CONFIRMED_POSITION, new byte[0], answer -> {
                askAfterNanos = 0;
                long position = answer.readVarLong() - 1;
                if (position >= 0) {
                    confirmed.add(new Confirmed(position, waiters));
                }
            });
        }
        return Long.MAX_VALUE;
    }

    boolean awaitsLog() {
        return !confirmed.isEmpty();
    }

    boolean canRelease(long appliedPosition) {
        return !confirmed.isEmpty() && confirmed.getFirst().position <= appliedPosition;
    }
}
