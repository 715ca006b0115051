package io.twinlog.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.ports.HeapGauge;
import io.twinlog.server.runtime.SystemClock;
import io.twinlog.server.transport.BackgroundShare;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class StartupWarmupTest {
    private final BackgroundShare all = new BackgroundShare(System::nanoTime);

    @Test
    void everyCallOfTheDrillCommits() {
        assertThat(DrillCluster.drill(
                        5_000, SystemClock::new, HeapGauge.NONE, all.newJob(BackgroundShare.Work.WARM_UP), () -> true))
                .isGreaterThanOrEqualTo(5_000);
    }

    @Test
    void aDrillEndsOnceItIsNotWanted() {
        AtomicInteger asked = new AtomicInteger();
        BackgroundShare.Job job = all.newJob(BackgroundShare.Work.WARM_UP);
        assertThat(DrillCluster.drill(
                        Integer.MAX_VALUE, SystemClock::new, HeapGauge.NONE, job, () -> asked.incrementAndGet() < 3))
                .isBetween(1, 5_000);
    }

    @Test
    void aDrillWaitsForItsShareOfTheTime() {
        // This clock stands still, so no time is ever earned.
        BackgroundShare.Job job = new BackgroundShare(() -> 0).newJob(BackgroundShare.Work.WARM_UP);
        job.charge(TimeUnit.SECONDS.toNanos(1));
        AtomicInteger asked = new AtomicInteger();
        assertThat(DrillCluster.drill(
                        Integer.MAX_VALUE, SystemClock::new, HeapGauge.NONE, job, () -> asked.incrementAndGet() < 100))
                .as("one burst")
                .isBetween(1, 256);
    }

    /** A drill on a busy machine lasts for minutes, and so meets all that a cluster does by the clock. */
    @Test
    void aDrillClusterOutlastsItsRoutineWork() {
        try (WarmupCluster stage = new WarmupCluster(all, () -> true)) {
            stage.actors().forEach(WarmupCluster.Actor::start);
            WarmupCluster.Actor first = stage.awaitLockManager();
            for (int second = 1; second <= 900; second++) {
                long until = second * 1000L;
                stage.runUntil(() -> stage.wallMillis() >= until);
            }
            assertThat(stage.awaitLockManager()).isSameAs(first);
        }
    }

    @Test
    void playsThroughAFailoverAndAReset() {
        assertThat(StartupWarmup.play(all, () -> true)).isEqualTo(2);
    }
}
