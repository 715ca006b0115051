package io.twinlog.core.manager;

import io.twinlog.core.transactions.Lease;
import io.twinlog.core.transactions.LeaseOperations;
import io.twinlog.core.transactions.Operation;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.LeaseId;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Version;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Ends the leases that are not renewed. Deadlines are this lock manager's alone, and err on the late side. After a failover
 * a lease gets its TTL, less the silence that earlier lock managers noted, and a grace. Time in which this node was not
 * running does not count.
 */
final class LeaseKeeper {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
    /** For a holder to find a new lock manager, or one that was cut off. */
    private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** A round of the memory log that takes longer suggests that renewals could not get through either. */
    private static final long SLOW_ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    /** A network that is always slow delays the end of a lease, but does not prevent it. */
    private static final int MOST_GRACES = 5;

    private static final int CLOSED_PER_TICK = 500;

    /** @param atNanos in {@link #runningNanos} */
    private record Deadline(long atNanos, long number, int graces) {}

    private final EngineContext context;
    private final Sequencer sequencer;
    private final Scheduler scheduler;
    private final LeaseSweeper sweeper;
    private final Silences silences;
    /** Of every open lease, by its number. */
    private final Map<Long, Deadline> deadlines = new HashMap<>();
    /** The same, but for those of the leases that are being closed. */
    private final NavigableSet<Deadline> upcoming =
            new TreeSet<>(Comparator.comparingLong(Deadline::atNanos).thenComparingLong(Deadline::number));

    private final List<Long> toClose = new ArrayList<>();
    private long runningNanos;
    private long lastTickNanos;

    LeaseKeeper(EngineContext context, Sequencer sequencer, Scheduler scheduler) {
        this.context = context;
        this.sequencer = sequencer;
        this.scheduler = scheduler;
        this.sweeper = new LeaseSweeper(context, scheduler);
        this.lastTickNanos = context.clock().nowNanos();
        List<Lease> leases = Lease.all(context.memory());
        this.silences = new Silences(
                new Notes(context, sequencer, Notes.Topic.LEASE_SILENCE),
                leases.stream()
                        .filter(lease -> !lease.closed())
                        .map(Lease::number)
                        .toList());
        for (Lease lease : leases) {
            if (lease.closed()) {
                sweeper.add(lease.number());
            } else {
                long leftNanos = TimeUnit.MILLISECONDS.toNanos(lease.ttlMs()) - silences.inheritedNanos(lease.number());
                extend(lease.number(), Math.max(0, leftNanos) + GRACE_NANOS);
            }
        }
    }

    /** A lease's time starts when its grant is answered. */
    Consumer<Reply> onGrant(int ttlMs, Consumer<Reply> caller) {
        return onDone(caller, done -> extend(done.position(), TimeUnit.MILLISECONDS.toNanos(ttlMs)));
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
        silences.heard(lease.number());
        extend(lease.number(), TimeUnit.MILLISECONDS.toNanos(lease.ttlMs()));
    }

    /** Zero if the lease is closed or overdue. */
    long remainingMs(long number) {
        return TimeUnit.NANOSECONDS.toMillis(remainingNanos(number));
    }

    private long remainingNanos(long number) {
        Deadline deadline = deadlines.get(number);
        return deadline == null ? 0 : Math.max(0, deadline.atNanos - runningNanos);
    }

    private void extend(long number, long nanos) {
        // The next tick also counts the time before now, up to its cap.
        postpone(number, 2 * TICK_NANOS + nanos, 0);
    }

    private void postpone(long number, long nanos, int graces) {
        Deadline later = new Deadline(runningNanos + Math.max(nanos, remainingNanos(number)), number, graces);
        forget(number);
        deadlines.put(number, later);
        upcoming.add(later);
    }

    private void forget(long number) {
        Deadline deadline = deadlines.remove(number);
        if (deadline != null) {
            upcoming.remove(deadline);
        }
    }

    private void closed(long number) {
        forget(number);
        silences.ended(number);
        sweeper.add(number);
    }

    boolean hasWork() {
        return !toClose.isEmpty() || sweeper.hasWork() || silences.hasWork();
    }

    /** Returns the nanoseconds until it has more to do. */
    long poll(long nowNanos) {
        if (nowNanos - lastTickNanos >= TICK_NANOS) {
            runningNanos += Math.min(nowNanos - lastTickNanos, 2 * TICK_NANOS);
            lastTickNanos = nowNanos;
            for (int due = 0;
                    due < CLOSED_PER_TICK && !upcoming.isEmpty() && upcoming.getFirst().atNanos <= runningNanos;
                    due++) {
                Deadline passed = upcoming.removeFirst();
                sequencer.afterCommit(() -> confirmed(passed, nowNanos));
            }
        }
        toClose.forEach(this::close);
        toClose.clear();
        long sweepNanos = sweeper.poll(nowNanos);
        silences.poll(runningNanos);
        return Math.min(sweepNanos, deadlines.isEmpty() ? Long.MAX_VALUE : lastTickNanos + TICK_NANOS - nowNanos);
    }

    private void confirmed(Deadline passed, long askedNanos) {
        if (!passed.equals(deadlines.get(passed.number))) {
            return;
        }
        if (context.clock().nowNanos() - askedNanos > SLOW_ROUND_NANOS && passed.graces < MOST_GRACES) {
            postpone(passed.number, GRACE_NANOS, passed.graces + 1);
        } else {
            toClose.add(passed.number);
        }
    }

    private void close(long number) {
        Operation close =
                LeaseOperations.close(new LeaseId(new Version(context.memory().epoch(), number)), null);
        Operation unlessRenewed = (workspace, result) -> {
            if (remainingNanos(number) > 0) {
                throw ErrorCode.CONFLICT.failure("the lease was renewed");
            }
            close.run(workspace, result);
        };
        scheduler.runOwn(unlessRenewed, failure -> {
            Deadline deadline = deadlines.get(number);
            if (failure.isEmpty()) {
                closed(number);
            } else if (deadline != null) {
                upcoming.add(deadline);
            }
        });
    }
}
