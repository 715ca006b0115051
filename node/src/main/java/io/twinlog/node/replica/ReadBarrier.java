package io.twinlog.node.replica;

import io.twinlog.cluster.Logs;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Lets a node that is not the lock manager wait until it has applied every transaction acknowledged before now. A follower gets a
 * read index from the memory log. A node that cannot asks the lock manager for a position, and all who arrive while one
 * such question is out share the next. So does a node whose disk cannot tell it whether the site waits for the other.
 */
final class ReadBarrier {
    private static final long ASK_AGAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** A node that is about to be the lock manager refuses until it has registered. */
    private static final long AFTER_REFUSAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private static final long FORGET_NANOS = TimeUnit.SECONDS.toNanos(5);

    private record Unanswered(long number, long sinceNanos, List<Runnable> waiters) {}

    /** The waiters go on once the tables have reached both. */
    private record Confirmed(long position, long index, List<Runnable> waiters) {}

    private record InRound(long round, long sinceNanos, List<Runnable> waiters) {}

    private final Logs logs;
    private final Deque<InRound> inRounds = new ArrayDeque<>();
    private final PeerCalls calls;
    private final Deque<Confirmed> confirmed = new ArrayDeque<>();
    private List<Runnable> unasked = new ArrayList<>();
    private final Deque<Unanswered> unanswered = new ArrayDeque<>();
    private long batches;
    private String asked = "";
    private long askAfterNanos = Long.MIN_VALUE;
    private final BooleanSupplier knowsSite;
    private final Runnable onSiteWait;
    private String siteWait = "";

    /** @param onSiteWait runs when {@link #siteWait} has been told, before any waiter that the same answer serves */
    ReadBarrier(Logs logs, PeerCalls calls, BooleanSupplier knowsSite, Runnable onSiteWait) {
        this.logs = logs;
        this.calls = calls;
        this.knowsSite = knowsSite;
        this.onSiteWait = onSiteWait;
    }

    /** Why the lock manager served only stale reads when it last answered, or empty. It is asked until that ends. */
    String siteWait() {
        return siteWait;
    }

    /** The waiter may never be run, so it keeps its own deadline. */
    void await(Runnable waiter) {
        unasked.add(waiter);
    }

    /** Positions mean nothing in another epoch, or while the tables are copied. */
    void clear() {
        confirmed.clear();
        inRounds.clear();
        unasked.clear();
        unanswered.clear();
        siteWait = "";
        askAfterNanos = Long.MIN_VALUE;
    }

    /** Returns the nanoseconds until it has more to do. */
    long poll(long nowNanos, long appliedPosition) {
        takeReadIndex();
        while (!confirmed.isEmpty() && isReached(confirmed.getFirst(), appliedPosition)) {
            confirmed.removeFirst().waiters.forEach(Runnable::run);
        }
        while (!inRounds.isEmpty() && nowNanos - inRounds.getFirst().sinceNanos > FORGET_NANOS) {
            inRounds.removeFirst();
        }
        boolean mayUseLog = !unasked.isEmpty() && siteWait.isEmpty() && knowsSite.getAsBoolean();
        long round = mayUseLog ? logs.requestReadIndex() : 0;
        if (round != 0) {
            inRounds.add(new InRound(round, nowNanos, unasked));
            unasked = new ArrayList<>();
        }
        if (unasked.isEmpty() && unanswered.isEmpty() && siteWait.isEmpty()) {
            return Long.MAX_VALUE;
        }
        while (!unanswered.isEmpty() && nowNanos - unanswered.getFirst().sinceNanos > FORGET_NANOS) {
            unanswered.removeFirst();
        }
        String leader = logs.leaderAddress();
        if (nowNanos >= askAfterNanos || !leader.equals(asked)) {
            ask(leader, nowNanos);
        }
        return askAfterNanos - nowNanos;
    }

    /** An answer serves all who came before its question, so a lost question costs them no more than the next takes. */
    private void ask(String leader, long nowNanos) {
        if (!unasked.isEmpty()) {
            unanswered.add(new Unanswered(++batches, nowNanos, unasked));
            unasked = new ArrayList<>();
        }
        asked = leader;
        askAfterNanos = nowNanos + ASK_AGAIN_NANOS;
        long covered = batches;
        if (!leader.isEmpty() && !(unanswered.isEmpty() && siteWait.isEmpty())) {
            calls.ask(leader, PeerCalls.Question.CONFIRMED_POSITION, new byte[0], answer -> {
                long position = answer.readVarLong() - 1;
                if (position >= 0) {
                    siteWait = answer.hasRemaining() ? answer.readString() : "";
                    onSiteWait.run();
                }
                long next = siteWait.isEmpty() ? Long.MIN_VALUE : nowNanos + ASK_AGAIN_NANOS;
                askAfterNanos = position < 0 ? nowNanos + AFTER_REFUSAL_NANOS : next;
                while (position >= 0 && !unanswered.isEmpty() && unanswered.getFirst().number <= covered) {
                    confirmed.add(new Confirmed(position, 0, unanswered.removeFirst().waiters));
                }
            });
        }
    }

    private void takeReadIndex() {
        while (!inRounds.isEmpty() && inRounds.getFirst().round <= logs.readRound()) {
            confirmed.add(new Confirmed(0, logs.readIndex(), inRounds.removeFirst().waiters));
        }
    }

    private boolean isReached(Confirmed awaited, long appliedPosition) {
        return awaited.position <= appliedPosition && awaited.index <= logs.finishedIndex();
    }

    boolean awaitsLog() {
        takeReadIndex();
        return !confirmed.isEmpty();
    }

    boolean canRelease(long appliedPosition) {
        return awaitsLog() && isReached(confirmed.getFirst(), appliedPosition);
    }
}
