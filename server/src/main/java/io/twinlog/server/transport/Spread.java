package io.twinlog.server.transport;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Decides on how many threads of their own a node's workers run; with none, they are on the loop's. Waking a thread costs
 * as much as a dozen calls, so the fewest that keep up are cheapest, and answer soonest. It spreads within milliseconds,
 * and gathers only after a second of calm, or longer if the last gathering was a mistake.
 */
final class Spread {
    /** The loop's thread, among the numbers of the others. */
    static final int LOOP = -1;

    private static final double SATURATED = 0.97;
    private static final double CROWDED = 0.8;
    private static final double COMFORTABLE = 0.6;
    private static final long SHORTEST_CALM_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long LONGEST_CALM_NANOS = TimeUnit.SECONDS.toNanos(32);

    private final int most;

    /** How many of each thread's last reports were crowded. The loop comes first. */
    private final int[] crowdedReports;

    private int threads;
    private long calmNanos = SHORTEST_CALM_NANOS;
    private long calmSinceNanos;
    private long gatheredNanos = Long.MIN_VALUE / 2;
    private long loopBusyNanos;
    private long othersBusyNanos;

    Spread(int most, long nowNanos) {
        this.most = most;
        this.crowdedReports = new int[most + 1];
        this.calmSinceNanos = nowNanos;
    }

    /** Takes how busy one thread has been since its last report, and returns the number of threads to use. */
    int report(int thread, long busyNanos, long elapsedNanos, long nowNanos) {
        loopBusyNanos += thread == LOOP ? busyNanos : 0;
        othersBusyNanos += thread == LOOP ? 0 : busyNanos;
        boolean hasWorkers = thread == LOOP ? threads == 0 : thread < threads;
        double share = (double) busyNanos / elapsedNanos;
        int crowded = hasWorkers && share > CROWDED ? crowdedReports[thread + 1] + 1 : 0;
        crowdedReports[thread + 1] = crowded;
        if (crowded >= 2 && threads < most) {
            spread(share > SATURATED ? most : threads + 1 + threads / 2, nowNanos);
        } else if (nowNanos - calmSinceNanos >= calmNanos) {
            gather(nowNanos);
        }
        return threads;
    }

    private void spread(int wanted, long nowNanos) {
        threads = Math.min(most, wanted);
        boolean mistaken = nowNanos - gatheredNanos < 2 * SHORTEST_CALM_NANOS;
        calmNanos = mistaken ? Math.min(2 * calmNanos, LONGEST_CALM_NANOS) : SHORTEST_CALM_NANOS;
        Arrays.fill(crowdedReports, 0);
        startCalm(nowNanos);
    }

    private void gather(long nowNanos) {
        double room = COMFORTABLE * (nowNanos - calmSinceNanos);
        int enough = loopBusyNanos + othersBusyNanos <= room ? 0 : Math.max(1, (int) Math.ceil(othersBusyNanos / room));
        if (enough < threads) {
            threads = enough;
            gatheredNanos = nowNanos;
        }
        startCalm(nowNanos);
    }

    private void startCalm(long nowNanos) {
        calmSinceNanos = nowNanos;
        loopBusyNanos = 0;
        othersBusyNanos = 0;
    }
}
