package io.twinlog.server.transport;

import io.netty.channel.Channel;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one thread begins each TLS handshake. It begins one at a time and reads the sockets in between, so those in
 * progress finish first, and a caller that has left costs nothing. See journal/handshakes.md.
 */
final class HandshakeQueue {
    /** Once the oldest has waited this long, the newest goes first. In order, each might get its turn just as it gives up. */
    static final long BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long RECHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** About what a handshake and its session cost. They cannot be timed, since they are spread over three threads. */
    static final long COST_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** So many may begin at once however busy the node is, so only a crowd ever waits. */
    static final int BURST = 256;

    private record Waiter(long since, Runnable begin) {}

    private final EventExecutor thread;
    private final int mostInProgress;
    private final long stallNanos;
    private final SequencedMap<Channel, Waiter> waiting = new LinkedHashMap<>();
    private final SequencedMap<Channel, Long> inProgressSince = new LinkedHashMap<>();
    private @Nullable Future<?> nextTurn;
    private BackgroundShare.@Nullable Job job;
    private BooleanSupplier isUrgent = () -> true;

    /** @param stallNanos after this long, a handshake in progress is closed if another needs its place */
    HandshakeQueue(EventExecutor thread, int mostInProgress, long stallNanos) {
        this.thread = thread;
        this.mostInProgress = mostInProgress;
        this.stallNanos = stallNanos;
    }

    /** From now on it begins handshakes only as background work, unless they are urgent. */
    void pace(BackgroundShare share, BooleanSupplier urgency) {
        job = share.newJob(BackgroundShare.Work.STANDBY_HANDSHAKES);
        isUrgent = urgency;
    }

    void add(Channel channel, Runnable begin) {
        waiting.put(channel, new Waiter(thread.ticker().nanoTime(), begin));
        channel.closeFuture().addListener(_ -> remove(channel));
        scheduleTurn(0);
    }

    /** Call this on the queue's thread once the other end has said who it is. */
    void remove(Channel channel) {
        waiting.remove(channel);
        inProgressSince.remove(channel);
    }

    /** Unlike a plain task, a timer lets the thread read its sockets first. */
    private void scheduleTurn(long delayNanos) {
        if (nextTurn == null && !waiting.isEmpty()) {
            nextTurn = thread.schedule(this::turn, delayNanos, TimeUnit.NANOSECONDS);
        }
    }

    private void turn() {
        nextTurn = null;
        long now = thread.ticker().nanoTime();
        BackgroundShare.Job payer = isUrgent.getAsBoolean() ? null : job;
        if (waiting.isEmpty() || (payer != null && !payer.mayRun()) || !makeRoom(now)) {
            scheduleTurn(RECHECK_NANOS);
            return;
        }
        boolean backlogged = now - waiting.firstEntry().getValue().since >= BACKLOG_NANOS;
        var next = backlogged ? waiting.pollLastEntry() : waiting.pollFirstEntry();
        inProgressSince.put(next.getKey(), now);
        scheduleTurn(0);
        next.getValue().begin.run();
        if (payer != null) {
            payer.charge(COST_NANOS);
        }
    }

    private boolean makeRoom(long now) {
        if (inProgressSince.size() >= mostInProgress
                && now - inProgressSince.firstEntry().getValue() >= stallNanos) {
            Sockets.close(inProgressSince.pollFirstEntry().getKey());
        }
        return inProgressSince.size() < mostInProgress;
    }
}
