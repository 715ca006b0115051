package io.twinlog.core.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ApplyLoadTest {
    private static final long MILLISECOND = 1_000_000;

    private final ApplyLoad load = new ApplyLoad(0);
    private long now;

    @Test
    void helpBeginsAtAHighShareAndEndsOnlyAtALowOne() {
        assertThat(isHeavyAfter(0.5)).isFalse();
        assertThat(isHeavyAfter(0.8)).isTrue();
        assertThat(isHeavyAfter(0.4)).isTrue();
        assertThat(isHeavyAfter(0.2)).isFalse();
    }

    private boolean isHeavyAfter(double share) {
        for (int entry = 0; entry < 100; entry++) {
            now += MILLISECOND;
            load.onApplied(now - (long) (share * MILLISECOND), now);
        }
        return load.isHeavy();
    }
}
