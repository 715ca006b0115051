package io.twinlog.launcher.command;

import io.twinlog.server.transport.ThreadTimes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a heavily loaded node's calls from waiting for a core, on a machine so small that each core has a thread that runs calls.
 * While all of those are busy, each is pinned to a core, since the kernel often wakes two on the same one. The optimising
 * compilers then give way to them, unless they starve: code that has been thrown away is slow, and so keeps the cores full.
 * The quick compiler never does, since it ends the interpreting. See journal/tail-latency.md and journal/spikes.md.
 */
final class ThreadTuner {
    private static final Logger LOG = LoggerFactory.getLogger(ThreadTuner.class);
    private static final long PERIOD_MILLIS = 500;

    /** A thread is busy if it runs for this share of the time. */
    private static final double BUSY = 0.3;

    // The share of the time in which the threads run, or wait to. Above the first, they leave little; above the second,
    // nothing.
    private static final double FULL = 0.85;
    private static final double SATURATED = 0.93;

    // How many compilers wait for a core, on average.
    private static final double ONE_STARVES = 0.8;
    private static final double SEVERAL_STARVE = 2.5;

    /** One period may be a stall and its backlog, which a compiler's turns would only lengthen. */
    private static final int STARVED_PERIODS = 2;

    /** Compilers that take less than this share of a core have no backlog. */
    private static final double CAUGHT_UP = 0.25;

    /** Threads go by the kernel's numbers. */
    interface Scheduler {
        Map<Integer, String> names() throws IOException;

        ThreadTimes times(int thread) throws IOException;

        /** Those that the process may use. */
        BitSet cores();

        void confine(int thread, BitSet cores);

        /** Lowers its priority, or restores it. */
        void giveWay(int thread, boolean givesWay);
    }

    private final Scheduler scheduler;
    private final int threads;
    private final List<Integer> carriers = new ArrayList<>();
    private final Map<Integer, ThreadTimes> lastTimes = new HashMap<>();
    private final Map<Integer, BitSet> confinements = new HashMap<>();
    private long lastNanos;
    private boolean pinned;
    private boolean compilersGiveWay;
    private int starvedPeriods;

    ThreadTuner(Scheduler scheduler, int threads) {
        this.scheduler = scheduler;
        this.threads = threads;
    }

    /** @param threads how many run calls, the loop's included. They must have started. */
    static void start(int threads) {
        if (threads > 1
                && threads == Runtime.getRuntime().availableProcessors()
                && System.getProperty("os.name").equals("Linux")) {
            ThreadTuner tuner = new ThreadTuner(new LinuxThreads(), threads);
            var _ = Executors.newSingleThreadScheduledExecutor(
                            Thread.ofPlatform().name("thread-tuner").daemon().factory())
                    .scheduleWithFixedDelay(
                            () -> tuner.review(System.nanoTime()), PERIOD_MILLIS, PERIOD_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    void review(long nowNanos) {
        try {
            // A thread that has just begun still has the name of the one that started it.
            if (carriers.size() != threads) {
                carriers.clear();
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
            place(names.keySet(), pins);
            lastTimes.keySet().retainAll(names.keySet());
            List<Integer> compilers = names.keySet().stream()
                    .filter(thread -> names.getOrDefault(thread, "").startsWith("C2 Compiler"))
                    .toList();
            double load = (double) (runningNanos + waitingNanos) / elapsedNanos / carriers.size();
            compilersGiveWay = shouldGiveWay(compilers, load, elapsedNanos) && pins;
            compilers.forEach(thread -> scheduler.giveWay(thread, compilersGiveWay));
            pinned = pins;
        }
    }

    /** @param load the share of the time in which the carriers have run, or waited to */
    private boolean shouldGiveWay(List<Integer> compilers, double load, long elapsedNanos) throws IOException {
        double running = 0;
        double waiting = 0;
        for (int thread : compilers) {
            ThreadTimes times = sinceLastReview(thread);
            running += (double) times.runningNanos() / elapsedNanos;
            waiting += (double) times.waitingNanos() / elapsedNanos;
        }
        boolean starves = (load > SATURATED && waiting > ONE_STARVES) || (load > FULL && waiting > SEVERAL_STARVE);
        starvedPeriods = starves ? starvedPeriods + 1 : 0;
        return compilersGiveWay ? starvedPeriods < STARVED_PERIODS : running < CAUGHT_UP || load < FULL;
    }

    private void place(Set<Integer> live, boolean pins) {
        BitSet all = scheduler.cores();
        int[] cores = all.stream().toArray();
        confinements.keySet().retainAll(live);
        for (int thread : live) {
            if (pins && carriers.contains(thread)) {
                BitSet own = new BitSet();
                own.set(cores[carriers.indexOf(thread) % cores.length]);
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
}
