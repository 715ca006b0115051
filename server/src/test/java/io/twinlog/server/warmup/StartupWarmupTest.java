package io.twinlog.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.server.runtime.SystemClock;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class StartupWarmupTest {
    @Test
    void everyCallOfTheDrillCommits() {
        try (WarmupLoad drill = new WarmupLoad(SystemClock::new, () -> true)) {
            assertThat(drill.run(5_000)).isGreaterThanOrEqualTo(5_000);
        }
    }

    @Test
    void aDrillEndsOnceItIsNotWanted() {
        AtomicInteger asked = new AtomicInteger();
        try (WarmupLoad drill = new WarmupLoad(SystemClock::new, () -> asked.incrementAndGet() < 3)) {
            assertThat(drill.run(Integer.MAX_VALUE)).isBetween(1, 5_000);
        }
    }

    @Test
    void playsThroughAFailoverAndAReset() {
        assertThat(StartupWarmup.play()).isEqualTo(2);
    }
}
