package io.twinlog.node.leader;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SweepPauseTest {
    private static final long MILLISECOND = 1_000_000;

    @Test
    void anIdleClusterHardlyPauses() {
        assertThat(SweepPause.after(MILLISECOND, 0, false)).isLessThan(MILLISECOND / 2);
    }

    @Test
    void callsThatQueueGetNearlyAllTheTimeHoweverFewOfThemCommitted() {
        assertThat(SweepPause.after(MILLISECOND, 0, true)).isGreaterThan(10 * MILLISECOND);
    }

    @Test
    void theSweepGoesOnSoonAfterAStepThatStalled() {
        assertThat(SweepPause.after(5000 * MILLISECOND, 1000, true)).isLessThan(100 * MILLISECOND);
    }
}
