package io.twinlog.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.server.runtime.SystemClock;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RehearsalTest {
    @Test
    void everyCallOfTheDrillCommits() {
        try (Drill drill = new Drill(SystemClock::new, () -> true)) {
            assertThat(drill.run(5_000)).isGreaterThanOrEqualTo(5_000);
        }
    }

    @Test
    void aDrillEndsOnceItIsNotWanted() {
        AtomicInteger asked = new AtomicInteger();
        try (Drill drill = new Drill(SystemClock::new, () -> asked.incrementAndGet() < 3)) {
            assertThat(drill.run(Integer.MAX_VALUE)).isBetween(1, 5_000);
        }
    }

    @Test
    void playsThroughAFailoverAndAReset() {
        assertThat(Rehearsal.play()).isEqualTo(2);
    }
}
