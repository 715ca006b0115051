package io.twinlog.launcher.command;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a heavily loaded node's calls from waiting for a core, on a machine so small that each core has a thread that runs calls.
 * While all of those are busy, each is pinned to a core, since the kernel often wakes two on the same one. Once they also keep up, the
 * compilers give way to them. That cannot be undone, so it waits until the node is warm. See journal/tail-latency.md.
 */
final class ThreadTuner {
    private static final Logger LOG = LoggerFactory.getLogger(ThreadTuner.class);
    private static final long PERIOD_MILLIS = 500;

    /** A thread is busy if it runs for this share of the time. */
    private static final double BUSY = 0.3;

    /** The threads keep up if they run, or wait to, for less than this share. */
    private static final double SATURATED = 0.93;

    record Times(long runningNanos, long waitingNanos) {}

    /** Threads go by the kernel's numbers. */
    interface Scheduler {
        Map<Integer, String> names() throws IOException;

        Times times(int thread) throws IOException;

        /** Those that the process may use. */
        BitSet cores();

        void confine(int thread, BitSet cores);

        void lowerPriority(int thread);
    }

    private final Scheduler scheduler;
    private final List<Integer> carriers = new ArrayList<>();
    private final Map<Integer, Times> lastTimes = new HashMap<>();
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

    private void measure(long elapsedNanos) throws IOException {
        boolean busy = true;
        long awakeNanos = 0;
        for (int thread : carriers) {
            Times now = scheduler.times(thread);
            Times before = lastTimes.getOrDefault(thread, now);
            lastTimes.put(thread, now);
            busy &= now.runningNanos - before.runningNanos > BUSY * elapsedNanos;
            awakeNanos += now.runningNanos + now.waitingNanos - before.runningNanos - before.waitingNanos;
        }
        if (busy || pinned) {
            tune(busy, awakeNanos < SATURATED * elapsedNanos * carriers.size());
        }
    }

    private void tune(boolean busy, boolean keepsUp) throws IOException {
        BitSet all = scheduler.cores();
        // Under a quota the process may use more cores than it has threads, and shares them with others.
        boolean pins = busy && all.cardinality() == carriers.size();
        if (!pins && !pinned) {
            return;
        }
        int[] cores = all.stream().toArray();
        scheduler.names().forEach((thread, name) -> {
            if (pins && carriers.contains(thread)) {
                BitSet own = new BitSet();
                own.set(cores[carriers.indexOf(thread)]);
                scheduler.confine(thread, own);
            } else {
                // A thread that a pinned one has started is pinned too.
                scheduler.confine(thread, all);
            }
            if (pins && keepsUp && (name.startsWith("C1 Compiler") || name.startsWith("C2 Compiler"))) {
                scheduler.lowerPriority(thread);
            }
        });
        pinned = pins;
    }
}
