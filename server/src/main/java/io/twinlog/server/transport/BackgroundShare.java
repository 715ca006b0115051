package io.twinlog.server.transport;

import com.sun.management.OperatingSystemMXBean;
import io.twinlog.ports.Pace;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * The share of the time for which background work may run, so that it gets only the CPU that calls and the log leave. It
 * halves while the node's loop waits for a core, whoever has taken it, and otherwise rises slowly. See journal/background-work.md.
 */
public final class BackgroundShare {
    static final long REVIEW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Of the time in which the loop does not run, it may wait for a core for this part. So a busy loop bears less. */
    private static final double MOST_WAITING = 0.25;

    /**
     * The same while the process itself fills its cores. No other node is starved then, and the loop need only keep up.
     * With the lower limit a warm-up held itself back, and had not ended after 40 s.
     */
    private static final double MOST_WAITING_FOR_OWN_THREADS = 0.7;

    /** Each kind of work has a least share, so it ends under any load. That goes by what its absence risks. */
    public enum Work {
        /** Until it ends the cluster has a seat fewer, and perhaps none to spare. */
        COPY(1.0 / 2, TimeUnit.MILLISECONDS.toNanos(50)),
        /** Until it ends a failover is slower. */
        WARM_UP(1.0 / 8, TimeUnit.MILLISECONDS.toNanos(50)),
        /** Until they end only a second failover is. */
        STANDBY_HANDSHAKES(LEAST, HandshakeQueue.BURST * HandshakeQueue.COST_NANOS);

        final double leastShare;
        /** For how long it may work at once after it has been idle. */
        final long burstNanos;

        Work(double leastShare, long burstNanos) {
            this.leastShare = leastShare;
            this.burstNanos = burstNanos;
        }
    }

    private static final double LEAST = 1.0 / 32;
    private static final double RISE = 1.0 / 16;
    private static final long NAP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final LongSupplier clock;
    private volatile double share = 1;
    private ThreadTimes reviewed = new ThreadTimes(0, 0);
    private long reviewedNanosOnEachCore;
    private long reviewedAt;

    /** Until it is told a loop's times, it holds nothing back. */
    public BackgroundShare(LongSupplier clock) {
        this.clock = clock;
        reviewedAt = clock.getAsLong();
    }

    /** Watches the loop from now until that ends. */
    public static BackgroundShare leftBy(Loop loop) {
        BackgroundShare left = new BackgroundShare(System::nanoTime);
        var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        var _ = loop.events().scheduleWithFixedDelay(() -> left.look(system), 0, REVIEW_NANOS, TimeUnit.NANOSECONDS);
        return left;
    }

    private void look(OperatingSystemMXBean system) {
        try {
            review(
                    ThreadTimes.read(Path.of("/proc/thread-self")),
                    system.getProcessCpuTime() / system.getAvailableProcessors());
        } catch (IOException unknown) {
            // Only Linux tells, so elsewhere nothing is held back.
        }
    }

    /** Takes the loop's times so far, and the whole process's. */
    void review(ThreadTimes loop, long nanosOnEachCore) {
        long now = clock.getAsLong();
        ThreadTimes lately = loop.since(reviewed);
        long spareNanos = now - reviewedAt - lately.runningNanos();
        double ownLoad = Math.min(1, (double) (nanosOnEachCore - reviewedNanosOnEachCore) / (now - reviewedAt + 1));
        double mostWaiting = Math.max(MOST_WAITING, MOST_WAITING_FOR_OWN_THREADS * ownLoad);
        share = Math.clamp(lately.waitingNanos() > mostWaiting * spareNanos ? share / 2 : share + RISE, LEAST, 1);
        reviewed = loop;
        reviewedNanosOnEachCore = nanosOnEachCore;
        reviewedAt = now;
    }

    public Job newJob(Work work) {
        return new Job(work);
    }

    /** A token bucket of time, for one thread. */
    public final class Job implements Pace {
        private final Work work;
        private long balanceNanos;
        private long earnedUntil = clock.getAsLong();
        private long workingSince = earnedUntil;

        private Job(Work work) {
            this.work = work;
            balanceNanos = work.burstNanos;
        }

        public boolean mayRun() {
            return balanceNanos() >= 0;
        }

        @Override
        public long restNanos() {
            return (long) (Math.max(0, -balanceNanos()) / ownShare());
        }

        @Override
        public void charge(long nanos) {
            balanceNanos -= nanos;
            var _ = balanceNanos();
        }

        private double ownShare() {
            return Math.max(share, work.leastShare);
        }

        private long balanceNanos() {
            long now = clock.getAsLong();
            balanceNanos = Math.min(work.burstNanos, balanceNanos + (long) (ownShare() * (now - earnedUntil)));
            earnedUntil = now;
            return balanceNanos;
        }

        /** For a job with a thread of its own. Counts the time since it last rested, and returns whether it must again. */
        public boolean mustRest() {
            long now = clock.getAsLong();
            charge(now - workingSince);
            workingSince = now;
            return !mayRun();
        }

        /** Sleeps until it may run for a while, or is no longer wanted. */
        public void rest(BooleanSupplier isWanted) {
            while (balanceNanos() < work.burstNanos / 2 && isWanted.getAsBoolean()) {
                LockSupport.parkNanos(NAP_NANOS);
            }
            workingSince = clock.getAsLong();
        }
    }
}
