package io.twinlog.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SurgeDetectorTest {
    private static final int USUAL = 15_000;
    private static final int FLOOD = 50_000;

    private final SurgeDetector detector = new SurgeDetector();
    private long epoch = 1;
    private long registration = 1;
    private long position;

    @Test
    void aFloodCountsOnlyAfterAFailoverAndUntilItEnds() {
        assertThat(surgesAfter(20, 0)).isFalse();
        assertThat(surgesAfter(8, FLOOD)).isFalse();
        assertThat(surgesAfter(60, USUAL)).isFalse();

        registration++;
        assertThat(surgesAfter(100, FLOOD)).isTrue();
        assertThat(surgesAfter(1, 0)).as("after a stall").isTrue();
        assertThat(surgesAfter(4, USUAL)).isFalse();
    }

    @Test
    void aNodeThatWasRestartedInAResetWaitsAMinuteAtMost() {
        epoch = 2;
        assertThat(surgesAfter(8, FLOOD)).isTrue();
        assertThat(surgesAfter(SurgeDetector.LONGEST_SURGE, FLOOD)).isFalse();
    }

    @Test
    void aNodeThatJoinsAnOldEpochDoesNotWait() {
        epoch = 2;
        position = 50_000_000;
        assertThat(surgesAfter(8, FLOOD)).isFalse();
    }

    private boolean surgesAfter(int samples, int commitsInEach) {
        for (int i = 0; i < samples; i++) {
            position += commitsInEach;
            detector.add(epoch, registration, position);
        }
        return detector.isSurging();
    }
}
