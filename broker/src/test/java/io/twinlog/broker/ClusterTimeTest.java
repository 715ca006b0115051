package io.twinlog.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ClusterTimeTest {
    private static final long MINUTE = 60_000;
    private static final long WALL = 1_800_000_000_000L;
    private static final ClusterTime READING = new ClusterTime(7, 5000, 0, WALL);

    @Test
    void aWallClockThatGoesBackDoesNotLowerTheBound() {
        assertThat(READING.atMost(TimeUnit.MINUTES.toNanos(1), WALL - 600 * MINUTE))
                .isBetween(5000 + MINUTE * 11 / 10, 6000 + MINUTE * 11 / 10);
    }

    @Test
    void theTimeForWhichAMachineWasSuspendedCounts() {
        assertThat(READING.atMost(0, WALL + MINUTE)).isGreaterThan(5000 + MINUTE);
    }
}
