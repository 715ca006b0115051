package io.twinlog.launcher.command;

import io.twinlog.server.transport.ThreadTimes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a heavily loaded node's calls from waiting for a core, on a machine so small that each core has a thread that runs calls.
 * While all of those are busy, each is pinned to a core, since the kernel often wakes two on the same one. Once they also keep up, the
 * compilers give way to them. That cannot be undone, so if a compiler then starves, the calls leave it a core for one period.
 * See journal/tail-latency.md and journal/after-loading.md.
 */
final class ThreadTuner {
    private static final Logger LOG = LoggerFactory.getLogger(ThreadTuner.class);
    private static final long PERIOD_MILLIS = 500;

    /** A thread is busy if it runs for this share of the time. */
    private static final double BUSY = 0.3;

    /** The threads keep up if they run, or wait to, for less than this share. */
    private static final double SATURATED = 0.93;
    /** A compiler starves if it waits this many times as long as it runs. */
    private static final int STARVED = 25;

    /** Threads go by the kernel's numbers. */
    interface Scheduler {
        Map<Integer, String> names() throws IOException;

        ThreadTimes times(int thread) throws IOException;

        /** Those that the process may use. */
        BitSet cores();

        void confine(int thread, BitSet cores);

        void lowerPriority(int thread);
    }

    private final Scheduler scheduler;
    private final List<Integer> carriers = new ArrayList<>();
    private final Map<Integer, ThreadTimes> lastTimes = new HashMap<>();
    private final Set<Integer> loweredCompilers = new HashSet<>();
    private final Map<Integer, BitSet> confinements = new HashMap<>();
    private long lastNanos;
    private boolean pinned;

    ThreadTuner(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** @param threads how many run calls, the loop's included. They must have started. */
    static void start(int threads) {
        if (threads > 1
                && threads == Runtime.getRuntime().availableProcessors()
                && System.getProperty("os.name").equals("Linux")) {
            ThreadTuner tuner = new ThreadTuner(new LinuxThreads());
            var _ = Executors.newSingleThreadScheduledExecutor(
                            Thread.ofPlatform().name("thread-tuner").daemon().factory())
                    .scheduleWithFixedDelay(
                            () -> tuner.review(System.nanoTime()), PERIOD_MILLIS, PERIOD_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    void review(long nowNanos) {
        try {
            if (carriers.isEmpty()) {
                // The first call of the kernel loads classes that undo much compiled code, so it must not wait for a
                // failover.
                scheduler.cores();
                scheduler.names().forEach((thread, name) -> {
                    if (name.equals("loop") || name.startsWith("worker-")) {
                        carriers.add(thread);
                    }
                });
            }
            measure(nowNanos - lastNanos);
        } catch (IOException e) {
            LOG.debug("The kernel does not time threads, so none is pinned", e);
        }
        lastNanos = nowNanos;
    }

    private ThreadTimes sinceLastReview(int thread) throws IOException {
        ThreadTimes now = scheduler.times(thread);
        ThreadTimes before = lastTimes.getOrDefault(thread, now);
        lastTimes.put(thread, now);
        return now.since(before);
    }

    private void measure(long elapsedNanos) throws IOException {
        boolean busy = true;
        long runningNanos = 0;
        long waitingNanos = 0;
        for (int thread : carriers) {
            ThreadTimes times = sinceLastReview(thread);
            busy &= times.runningNanos() > BUSY * elapsedNanos;
            runningNanos += times.runningNanos();
            waitingNanos += times.waitingNanos();
        }
        // Under a quota the process may use more cores than it has threads, and shares them with others.
        boolean pins = busy && scheduler.cores().cardinality() == carriers.size();
        if (pins || pinned) {
            Map<Integer, String> names = scheduler.names();
            double saturatedNanos = SATURATED * elapsedNanos * carriers.size();
            boolean sparesACore = isACompilerStarving(names.keySet(), elapsedNanos) && runningNanos > saturatedNanos;
            place(names.keySet(), !pins ? 0 : sparesACore ? carriers.size() - 1 : carriers.size());
            if (pins && runningNanos + waitingNanos < saturatedNanos) {
                names.forEach(this::lowerIfCompiler);
            }
            pinned = pins;
        }
    }

    private boolean isACompilerStarving(Set<Integer> live, long elapsedNanos) throws IOException {
        loweredCompilers.retainAll(live);
        lastTimes.keySet().retainAll(live);
        boolean starving = false;
        for (int thread : loweredCompilers) {
            ThreadTimes times = sinceLastReview(thread);
            starving |= times.waitingNanos() > Math.max(BUSY * elapsedNanos, STARVED * (double) times.runningNanos());
        }
        return starving;
    }

    /** @param pinnedCores how many the carriers are dealt to; with none, they may use any */
    private void place(Set<Integer> threads, int pinnedCores) {
        BitSet all = scheduler.cores();
        int[] cores = all.stream().limit(pinnedCores).toArray();
        confinements.keySet().retainAll(threads);
        for (int thread : threads) {
            if (cores.length > 0 && carriers.contains(thread)) {
                BitSet own = new BitSet();
                own.set(cores[Math.min(carriers.indexOf(thread), cores.length - 1)]);
                confine(thread, own);
            } else {
                // A thread that a pinned one has started is pinned too.
                confine(thread, all);
            }
        }
    }

    private void confine(int thread, BitSet cores) {
        if (!cores.equals(confinements.put(thread, cores))) {
            scheduler.confine(thread, cores);
        }
    }

    private void lowerIfCompiler(int thread, String name) {
        if ((name.startsWith("C1 Compiler") || name.startsWith("C2 Compiler")) && loweredCompilers.add(thread)) {
            scheduler.lowerPriority(thread);
        }
    }
}
