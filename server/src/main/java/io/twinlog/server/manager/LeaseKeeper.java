package io.twinlog.server.manager;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.LeaseId;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Version;
import io.twinlog.server.transactions.Lease;
import io.twinlog.server.transactions.LeaseOperations;
import io.twinlog.server.transactions.Operation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Ends the leases that are not renewed. Deadlines are this lock manager's alone, and err on the late side: each lease
 * gets a whole TTL and more after a failover, and time in which this node was not running does not count.
 */
final class LeaseKeeper {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
    /** For a holder to find a new lock manager, or one that was cut off. */
    private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** A round of the memory log that takes longer suggests that renewals could not get through either. */
    private static final long SLOW_ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    private final Context context;
    private final Sequencer sequencer;
    private final Scheduler scheduler;
    private final LeaseSweeper sweeper;
    /** By lease number, in {@link #runningNanos}. */
    private final Map<Long, Long> deadlines = new LinkedHashMap<>();

    private final Set<Long> closing = new HashSet<>();
    private final List<Long> toClose = new ArrayList<>();
    private long runningNanos;
    private long lastTickNanos;

    LeaseKeeper(Context context, Sequencer sequencer, Scheduler scheduler) {
        this.context = context;
        this.sequencer = sequencer;
        this.scheduler = scheduler;
        this.sweeper = new LeaseSweeper(context, scheduler);
        this.lastTickNanos = context.clock().nowNanos();
        for (Lease lease : Lease.all(context.memory())) {
            if (lease.closed()) {
                sweeper.add(lease.number());
            } else {
                extend(lease.number(), lease.ttlMs(), GRACE_NANOS);
            }
        }
    }

    /** A lease's time starts when its grant is answered. */
    Consumer<Reply> onGrant(int ttlMs, Consumer<Reply> caller) {
        return onDone(caller, done -> extend(done.position(), ttlMs, 0));
    }

    Consumer<Reply> onClose(long number, Consumer<Reply> caller) {
        return onDone(caller, _ -> closed(number));
    }

    private static Consumer<Reply> onDone(Consumer<Reply> caller, Consumer<Reply.Done> action) {
        return reply -> {
            if (reply instanceof Reply.Done done) {
                action.accept(done);
            }
            caller.accept(reply);
        };
    }

    void renewed(Lease lease) {
        extend(lease.number(), lease.ttlMs(), 0);
    }

    /** Zero if the lease is closed or overdue. */
    long remainingMs(long number) {
        return TimeUnit.NANOSECONDS.toMillis(Math.max(0, deadlines.getOrDefault(number, 0L) - runningNanos));
    }

    private void extend(long number, int ttlMs, long graceNanos) {
        // The next tick also counts the time before now, up to its cap.
        deadlines.merge(
                number, runningNanos + 2 * TICK_NANOS + TimeUnit.MILLISECONDS.toNanos(ttlMs) + graceNanos, Math::max);
    }

    private void closed(long number) {
        deadlines.remove(number);
        sweeper.add(number);
    }

    boolean hasWork() {
        return !toClose.isEmpty() || sweeper.hasWork();
    }

    /** Returns the nanoseconds until it has more to do. */
    long poll(long nowNanos) {
        if (nowNanos - lastTickNanos >= TICK_NANOS) {
            runningNanos += Math.min(nowNanos - lastTickNanos, 2 * TICK_NANOS);
            lastTickNanos = nowNanos;
            deadlines.forEach((number, deadline) -> {
                if (deadline <= runningNanos && closing.add(number)) {
                    sequencer.afterCommit(() -> confirmed(number, nowNanos));
                }
            });
        }
        toClose.forEach(this::close);
        toClose.clear();
        sweeper.poll();
        return deadlines.isEmpty() ? Long.MAX_VALUE : lastTickNanos + TICK_NANOS - nowNanos;
    }

    private void confirmed(long number, long askedNanos) {
        if (context.clock().nowNanos() - askedNanos > SLOW_ROUND_NANOS) {
            deadlines.computeIfPresent(number, (_, deadline) -> Math.max(deadline, runningNanos + GRACE_NANOS));
            closing.remove(number);
        } else {
            toClose.add(number);
        }
    }

    private void close(long number) {
        Operation close =
                LeaseOperations.close(new LeaseId(new Version(context.memory().epoch(), number)), null);
        Operation unlessRenewed = (workspace, result) -> {
            if (deadlines.getOrDefault(number, 0L) > runningNanos) {
                throw ErrorCode.CONFLICT.failure("the lease was renewed");
            }
            close.run(workspace, result);
        };
        scheduler.runOwn(unlessRenewed, failure -> {
            closing.remove(number);
            if (failure.isEmpty()) {
                closed(number);
            }
        });
    }
}
