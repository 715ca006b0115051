package io.twinlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkerPlacementTest {
    private static final long REPORT_NANOS = 5_000_000;

    private WorkerPlacement spread = new WorkerPlacement(12, 9, 0);
    private double loopLoad = 0.1;
    private double[] threadLoads = {};
    private long now;

    /** The load, in cores, is shared evenly by twelve workers. Returns how many threads have any. */
    private int run(int millis, double load) {
        runEach(millis, DoubleStream.generate(() -> load / 12).limit(12).toArray());
        return (int) IntStream.range(0, 12).map(spread::threadOf).distinct().count();
    }

    private void runEach(int millis, double... workerLoads) {
        for (int elapsed = 0; elapsed < millis; elapsed += 5) {
            now += REPORT_NANOS;
            threadLoads = new double[9];
            threadLoads[WorkerPlacement.LOOP] = loopLoad;
            spread.addLoopWork((long) (loopLoad * REPORT_NANOS));
            for (int worker = 0; worker < workerLoads.length; worker++) {
                threadLoads[spread.threadOf(worker)] += workerLoads[worker];
                spread.addWork(worker, (long) (workerLoads[worker] * REPORT_NANOS));
            }
            for (int thread = 0; thread < threadLoads.length && threadLoads[thread] > 0; thread++) {
                var _ = spread.report(thread, Math.min(threadLoads[thread], 1), now);
            }
        }
    }

    @Test
    void aLightLoadStaysOnTheLoopThroughACollectionAndItsBacklog() {
        assertThat(run(5_000, 0.6)).isOne();
        run(15, 9);
        assertThat(run(5, 0.6)).isOne();
    }

    /** No sooner, or a collection would pass for a wave. Until then, idle threads {@link WorkStealingTest steal} its calls. */
    @Test
    void aWaveGetsEveryThreadAtOnceAndKeepsThoseThatItNeeds() {
        assertThat(run(20, 2.2)).isEqualTo(9);
        assertThat(run(1_500, 2.2)).isEqualTo(4);
        assertThat(run(10_000, 2.2)).isEqualTo(4);
        assertThat(run(2_100, 0.2)).isOne();
    }

    @Test
    void burstsThatKeepUndoingAGatheringMakeItRare() {
        int gatherings = 0;
        for (int burst = 0; burst < 40; burst++) {
            run(20, 5);
            gatherings += run(1_500, 0.1) == 1 ? 1 : 0;
        }
        assertThat(gatherings).isBetween(1, 6);
    }

    @Test
    void unevenWorkersAndTheLoopShareThreeThreadsEvenly() {
        spread = new WorkerPlacement(9, 3, 0);
        loopLoad = 0.5;
        runEach(300, 0.7, 0.3, 0.3, 0.2, 0.2, 0.1, 0.1, 0, 0);
        assertThat(Arrays.stream(threadLoads).max().orElseThrow()).isLessThan(0.92);
        runEach(300, 0, 0.1, 0.1, 0.1, 0.2, 0.2, 0.2, 0.5, 0.5);
        assertThat(Arrays.stream(threadLoads).max().orElseThrow()).isLessThan(0.92);
    }
}
