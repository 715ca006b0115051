package io.twinlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SpreadTest {
    private static final long REPORT_NANOS = 5_000_000;

    private final Spread spread = new Spread(8, 0);
    private long now;
    private int threads;

    /** The workers' load, in cores, is shared evenly by the threads in use. The loop has a tenth of a core of its own. */
    private int run(int millis, double load) {
        for (int elapsed = 0; elapsed < millis; elapsed += 5) {
            now += REPORT_NANOS;
            int inUse = threads;
            threads = report(Spread.LOOP, 0.1 + (inUse == 0 ? load : 0));
            for (int thread = 0; thread < inUse; thread++) {
                threads = report(thread, load / inUse);
            }
        }
        return threads;
    }

    private int report(int thread, double share) {
        return spread.report(thread, (long) (Math.min(share, 1) * REPORT_NANOS), REPORT_NANOS, now);
    }

    @Test
    void aLightLoadStaysOnTheLoopThroughOneLongPause() {
        assertThat(run(5_000, 0.4)).isZero();
        run(5, 9);
        assertThat(run(5, 0.4)).isZero();
    }

    @Test
    void aWaveGetsEveryThreadAtOnceAndKeepsThoseThatItNeeds() {
        assertThat(run(10, 2.2)).isEqualTo(8);
        assertThat(run(1_500, 2.2)).isEqualTo(4);
        assertThat(run(10_000, 2.2)).isEqualTo(4);
        assertThat(run(2_100, 0.2)).isZero();
    }

    @Test
    void burstsThatKeepUndoingAGatheringMakeItRare() {
        int gatherings = 0;
        for (int burst = 0; burst < 40; burst++) {
            run(20, 5);
            gatherings += run(1_500, 0.1) == 0 ? 1 : 0;
        }
        assertThat(gatherings).isBetween(1, 6);
    }
}
