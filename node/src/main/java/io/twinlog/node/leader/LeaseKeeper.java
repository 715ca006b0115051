package io.twinlog.node.leader;

import io.twinlog.node.sessions.OwnCalls;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.LeaseId;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Version;
import io.twinlog.transactions.execute.LeaseOperations;
import io.twinlog.transactions.execute.LeaseRow;
import io.twinlog.transactions.execute.Operation;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Ends the leases that are not renewed. Deadlines are this lock manager's alone, and err on the late side. After a failover
 * a lease gets its TTL, less the silence that earlier lock managers noted, and a grace. A lease that falls due while renewals may be
 * held up, just after a stall of this node or a slow round of the log, gets a grace too, but not without end. So does an
 * inherited lease while the last lock manager's clients are still coming in, since its holder may be waiting among them.
 */
final class LeaseKeeper {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
    /** The extra time that a holder gets to find a new lock manager, or one that was cut off. */
    private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** A round of the memory log that takes longer suggests that renewals could not get through either. */
    private static final long SLOW_ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    /** A lease that has had a grace gets no more once it is this far overdue. */
    private static final long MOST_OVERDUE_NANOS = TimeUnit.SECONDS.toNanos(4);

    /**
     * A lease waits for a crowd at most this many times what was left of its TTL. The noted silence uses that up, so the bound
     * holds across failovers.
     */
    private static final int TTLS_IN_A_CROWD = 3;

    private static final long MOST_OVERDUE_IN_A_CROWD_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final int CLOSED_PER_TICK = 500;

    /**
     * @param dueNanos the deadline before any grace
     * @param isInherited whether this lock manager has had no word of the lease
     * @param crowdNanos how long after it is due it may wait for a crowd
     */
    private record Deadline(long atNanos, long number, long dueNanos, boolean isInherited, long crowdNanos) {}

    private final EngineContext context;
    private final Sequencer sequencer;
    private final Crowd returns;

    private final LeaseSweeper sweeper;
    private final IdleTimes silences;
    /** The deadline of every open lease, by the lease's number. */
    private final Map<Long, Deadline> deadlines = new HashMap<>();
    /** The deadlines in order of time, without those of leases that are being closed. */
    private final NavigableSet<Deadline> upcoming =
            new TreeSet<>(Comparator.comparingLong(Deadline::atNanos).thenComparingLong(Deadline::number));

    private final Deque<Long> toClose = new ArrayDeque<>();
    private final long startNanos;
    private long lastTickNanos;

    /** The late first renewals of inherited leases. A client that attached ahead of time shows only in these. */
    private final Crowd renewals;

    /** Renewals that waited through the last stall may still be on their way until this time. */
    private long recoveredNanos = Long.MIN_VALUE;

    LeaseKeeper(EngineContext context, Sequencer sequencer, OwnCalls ownCalls, Crowd returns) {
        this.context = context;
        this.sequencer = sequencer;
        this.returns = returns;

        this.sweeper = new LeaseSweeper(context, sequencer, ownCalls);
        this.startNanos = this.lastTickNanos = context.clock().nowNanos();
        this.renewals = new Crowd(startNanos);
        List<LeaseRow> leases = LeaseRow.all(context.memory());
        this.silences = new IdleTimes(
                new ProgressNotes(context, sequencer, ProgressNotes.Topic.LEASE_SILENCE),
                leases.stream()
                        .filter(lease -> !lease.closed())
                        .map(LeaseRow::number)
                        .toList());
        for (LeaseRow lease : leases) {
            if (lease.closed()) {
                sweeper.add(lease.number());
            } else {
                long leftNanos = TimeUnit.MILLISECONDS.toNanos(lease.ttlMs()) - silences.inheritedNanos(lease.number());
                inherit(lease.number(), Math.max(0, leftNanos));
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

    void renewed(LeaseRow lease) {
        silences.heard(lease.number());
        long now = context.clock().nowNanos();
        long ttlNanos = TimeUnit.MILLISECONDS.toNanos(lease.ttlMs());
        Deadline before = deadlines.get(lease.number());
        if (before != null && before.isInherited && now - startNanos > ttlNanos / 2) {
            renewals.onArrival(now);
        }
        extend(lease.number(), ttlNanos);
    }

    /** Zero if the lease is closed or overdue. */
    long remainingMs(long number) {
        return TimeUnit.NANOSECONDS.toMillis(remainingNanos(number));
    }

    private long remainingNanos(long number) {
        Deadline deadline = deadlines.get(number);
        return deadline == null
                ? 0
                : Math.max(0, deadline.atNanos - context.clock().nowNanos());
    }

    private void inherit(long number, long leftNanos) {
        long crowdNanos = Math.min(TTLS_IN_A_CROWD * leftNanos, MOST_OVERDUE_IN_A_CROWD_NANOS);
        extend(number, leftNanos + GRACE_NANOS, true, crowdNanos);
    }

    private void extend(long number, long nanos) {
        extend(number, nanos, false, 0);
    }

    private void extend(long number, long nanos, boolean isInherited, long crowdNanos) {
        long at = context.clock().nowNanos() + Math.max(2 * TICK_NANOS + nanos, remainingNanos(number));
        lastTickNanos = deadlines.isEmpty() ? context.clock().nowNanos() : lastTickNanos;
        set(new Deadline(at, number, at, isInherited, crowdNanos));
    }

    private void set(Deadline later) {
        forget(later.number);
        deadlines.put(later.number, later);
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
            if (nowNanos - lastTickNanos > 2 * TICK_NANOS && !deadlines.isEmpty()) {
                recoveredNanos = Math.max(recoveredNanos, nowNanos + Math.min(nowNanos - lastTickNanos, GRACE_NANOS));
            }
            lastTickNanos = nowNanos;
            for (int due = 0;
                    due < CLOSED_PER_TICK && !upcoming.isEmpty() && upcoming.getFirst().atNanos <= nowNanos;
                    due++) {
                Deadline passed = upcoming.removeFirst();
                sequencer.afterCommit(() -> confirmed(passed, nowNanos));
            }
        }

        long sweepNanos = sweeper.poll(nowNanos);
        silences.poll(nowNanos - startNanos);
        return Math.min(sweepNanos, deadlines.isEmpty() ? Long.MAX_VALUE : lastTickNanos + TICK_NANOS - nowNanos);
    }

    private void confirmed(Deadline passed, long askedNanos) {
        if (!passed.equals(deadlines.get(passed.number))) {
            return;
        }
        long now = context.clock().nowNanos();
        long until = now - askedNanos > SLOW_ROUND_NANOS ? now + GRACE_NANOS : recoveredNanos;
        if (passed.atNanos != passed.dueNanos && now - passed.dueNanos >= MOST_OVERDUE_NANOS) {
            until = now;
        }
        long crowdUntil = Math.max(returns.untilNanos(), renewals.untilNanos());
        until = Math.max(until, Math.min(crowdUntil, passed.dueNanos + passed.crowdNanos));
        if (until > now) {
            set(new Deadline(until, passed.number, passed.dueNanos, passed.isInherited, passed.crowdNanos));
        } else {
            toClose.add(passed.number);
        }
    }

    /** The number of a lease that has expired, if there is one. Each is given once. */
    @Nullable
    Long nextToClose() {
        return toClose.pollFirst();
    }

    Operation closeUnlessRenewed(long number) {
        Operation close =
                LeaseOperations.close(new LeaseId(new Version(context.memory().epoch(), number)), null);
        return (workspace, result) -> {
            if (remainingNanos(number) > 0) {
                throw ErrorCode.CONFLICT.failure("the lease was renewed");
            }
            close.run(workspace, result);
        };
    }

    Consumer<Reply> onExpiry(long number) {
        return onClose(number, _ -> {
            Deadline deadline = deadlines.get(number);
            if (deadline != null) {
                upcoming.add(deadline);
            }
        });
    }
}
