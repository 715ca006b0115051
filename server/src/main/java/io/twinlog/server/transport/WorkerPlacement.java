package io.twinlog.server.transport;

import java.util.Arrays;
import java.util.Comparator;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Decides which thread runs each worker. Waking a thread costs as much as a dozen calls, so the fewest that keep up are
 * cheapest, and answer soonest. It adds threads within milliseconds, and takes them away only after a second of calm, or
 * longer if that was a mistake the last time. Among the threads in use, the loop's included, it evens out the load.
 */
final class WorkerPlacement {
    /** The number of the loop's thread. The others count from one. */
    static final int LOOP = 0;

    private static final double SATURATED = 0.97;
    private static final double CROWDED = 0.85;
    private static final double COMFORTABLE = 0.6;

    /** A thread that runs everything wakes no other, so the same calls keep it less busy. */
    private static final double COMFORTABLE_ALONE = 0.75;

    /** A collection and the calls that it held up make two or three. */
    private static final int CROWDED_REPORTS = 4;

    /** Workers change places only if that leaves the busiest thread no more than this part of its load. */
    private static final double WORTH_MOVING = 0.88;

    private static final long SHORTEST_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long SHORTEST_CALM_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long LONGEST_CALM_NANOS = TimeUnit.SECONDS.toNanos(32);

    private final int most;

    /** How many of each thread's last reports were crowded. */
    private final int[] crowdedReports;

    private int[] places;
    private int threads = 1;
    private long calmNanos = SHORTEST_CALM_NANOS;
    private long calmSinceNanos;
    private long calmWorkNanos;
    private long gatheredNanos = Long.MIN_VALUE / 2;

    // The work of each worker, and the loop's own, since the sample began.
    private final long[] workerNanos;
    private long loopNanos;
    private long sampleSinceNanos;

    /** @param mostThreads with the loop's */
    WorkerPlacement(int workers, int mostThreads, long nowNanos) {
        this.most = mostThreads;
        this.crowdedReports = new int[mostThreads];
        this.places = new int[workers];
        this.workerNanos = new long[workers];
        this.calmSinceNanos = nowNanos;
        this.sampleSinceNanos = nowNanos;
    }

    int threadOf(int worker) {
        return places[worker];
    }

    void addWork(int worker, long nanos) {
        workerNanos[worker] += nanos;
    }

    void addLoopWork(long nanos) {
        loopNanos += nanos;
    }

    /** Takes how busy one thread has been since its last report. Returns whether any worker should move. */
    boolean report(int thread, double busyShare, long nowNanos) {
        int[] before = places;
        boolean crowded = busyShare > CROWDED && Arrays.stream(places).anyMatch(place -> place == thread);
        crowdedReports[thread] = crowded ? crowdedReports[thread] + 1 : 0;
        if (crowdedReports[thread] >= CROWDED_REPORTS && threads < most) {
            addThreads(busyShare > SATURATED ? most : threads + 1 + threads / 3, nowNanos);
        } else if (nowNanos - sampleSinceNanos >= SHORTEST_SAMPLE_NANOS) {
            endSample(nowNanos);
        }
        return !Arrays.equals(before, places);
    }

    private void addThreads(int wanted, long nowNanos) {
        boolean mistaken = nowNanos - gatheredNanos < 2 * SHORTEST_CALM_NANOS;
        calmNanos = mistaken ? Math.min(2 * calmNanos, LONGEST_CALM_NANOS) : SHORTEST_CALM_NANOS;
        Arrays.fill(crowdedReports, 0);
        use(Math.min(most, wanted));
        beginCalm(nowNanos);
    }

    private void use(int count) {
        threads = count;
        places = evenPlaces();
    }

    private void endSample(long nowNanos) {
        calmWorkNanos += loopNanos + Arrays.stream(workerNanos).sum();
        if (nowNanos - calmSinceNanos >= calmNanos) {
            double cores = (double) calmWorkNanos / (nowNanos - calmSinceNanos);
            int enough = cores <= COMFORTABLE_ALONE ? 1 : (int) Math.ceil(cores / COMFORTABLE);
            if (enough < threads) {
                use(enough);
                gatheredNanos = nowNanos;
            }
            beginCalm(nowNanos);
        }
        if (threads > 1) {
            int[] even = evenPlaces();
            long highest = highestLoad(places);
            boolean matters = 2 * highest > nowNanos - sampleSinceNanos;
            places = matters && highestLoad(even) < WORTH_MOVING * highest ? even : places;
        }
        Arrays.fill(workerNanos, 0);
        loopNanos = 0;
        sampleSinceNanos = nowNanos;
    }

    private void beginCalm(long nowNanos) {
        calmSinceNanos = nowNanos;
        calmWorkNanos = 0;
    }

    /** Gives each worker, the busiest first, to the thread that has the least so far. */
    private int[] evenPlaces() {
        int[] even = new int[places.length];
        long[] loads = new long[threads];
        loads[LOOP] = loopNanos;
        IntStream.range(0, even.length)
                .boxed()
                .sorted(Comparator.comparingLong(worker -> -workerNanos[worker]))
                .forEachOrdered(worker -> {
                    for (int thread = 0; thread < threads; thread++) {
                        even[worker] = loads[thread] <= loads[even[worker]] ? thread : even[worker];
                    }
                    loads[even[worker]] += 1 + workerNanos[worker];
                });
        return even;
    }

    private long highestLoad(int[] placed) {
        long[] loads = new long[most];
        loads[LOOP] = loopNanos;
        for (int worker = 0; worker < placed.length; worker++) {
            loads[placed[worker]] += workerNanos[worker];
        }
        return Arrays.stream(loads).max().orElse(0);
    }
}
