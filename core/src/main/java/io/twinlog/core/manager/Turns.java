package io.twinlog.core.manager;

import io.twinlog.core.callers.FairQueue;
import io.twinlog.core.port.Clock;
import io.twinlog.core.transactions.Workspace;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The runs that wait only for the loop. A run cannot be interrupted, and a call of twenty bytes can start one of many
 * milliseconds; so once a pass has done enough, the rest wait for the next. Those that a lock or the disk has woken go
 * first, and then the clients take turns by the work done for them.
 */
final class Turns {
    /** In rows read, as {@link Workspace#work} counts. The workers wait at the gate for this long. */
    private static final long WORK_PER_PASS = 16_000;

    private static final long WORK_PER_RUN = 20;
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** One client's runs. */
    final class Line {
        private final Deque<Runnable> runs = new ArrayDeque<>(2);
        private final FairQueue<Line>.Share share = queue.newShare(this);
        private final BooleanSupplier congested;

        private Line(BooleanSupplier congested) {
            this.congested = congested;
        }

        /** Whether a run of this client's may start now, overtaking nobody. */
        boolean isClear() {
            return spent < WORK_PER_PASS
                    && runs.isEmpty()
                    && queue.isEmpty()
                    && logHasRoom.getAsBoolean()
                    && !congested.getAsBoolean();
        }

        void add(Runnable run) {
            runs.add(run);
            share.join();
        }

        void clear() {
            runs.clear();
        }
    }

    private record Alarm(long atNanos, Runnable run) {}

    private final Clock clock;
    private final BooleanSupplier logHasRoom;
    private final Queue<Alarm> alarms = new PriorityQueue<>(Comparator.comparingLong(Alarm::atNanos));
    private final FairQueue<Line> queue = new FairQueue<>();
    private final Deque<Runnable> woken = new ArrayDeque<>();

    /** Lines whose clients are not taking their replies. */
    private final Set<Line> passedOver = new LinkedHashSet<>();

    private long spent;

    Turns(Clock clock, BooleanSupplier logHasRoom) {
        this.clock = clock;
        this.logHasRoom = logHasRoom;
    }

    Line newLine(BooleanSupplier congested) {
        return new Line(congested);
    }

    void wake(Runnable run) {
        woken.add(run);
    }

    void wakeAfter(long nanos, Runnable run) {
        if (nanos == 0) {
            wake(run);
        } else {
            alarms.add(new Alarm(clock.nowNanos() + nanos, run));
        }
    }

    boolean hasWoken() {
        return !woken.isEmpty();
    }

    /** @param line null for the store's own work */
    void charge(@Nullable Line line, Workspace lastRun) {
        long work = WORK_PER_RUN + lastRun.work();
        spent += work;
        if (line != null) {
            line.share.charge(work);
        }
    }

    /** Runs as many as fit into this pass, and begins the next. */
    void runSome() {
        while (nanosUntilAlarm() == 0) {
            wake(alarms.remove().run);
        }
        while (hasWoken() && spent < WORK_PER_PASS) {
            woken.removeFirst().run();
        }
        passedOver.forEach(line -> line.share.join());
        passedOver.clear();
        while (spent < WORK_PER_PASS && logHasRoom.getAsBoolean() && !queue.isEmpty()) {
            Line line = Objects.requireNonNull(queue.next());
            if (!line.runs.isEmpty() && line.congested.getAsBoolean()) {
                passedOver.add(line);
            } else if (!line.runs.isEmpty()) {
                line.runs.removeFirst().run();
                if (!line.runs.isEmpty()) {
                    line.share.join();
                }
            }
        }
        spent = 0;
    }

    /** The nanoseconds until {@link #runSome} may have something to do. A commit makes room in the log, and is a pass. */
    long waitNanos() {
        if (hasWoken() || (!queue.isEmpty() && logHasRoom.getAsBoolean())) {
            return 0;
        }
        return Math.min(nanosUntilAlarm(), passedOver.isEmpty() ? Long.MAX_VALUE : RETRY_NANOS);
    }

    private long nanosUntilAlarm() {
        return alarms.isEmpty() ? Long.MAX_VALUE : Math.max(0, alarms.element().atNanos - clock.nowNanos());
    }
}
