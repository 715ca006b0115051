package io.twinlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.server.transport.BackgroundShare.Work;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BackgroundShareTest {
    private static final long MILLI = TimeUnit.MILLISECONDS.toNanos(1);

    private long now;
    private long nanosOnEachCore;
    private double loadOfTheJob;
    private ThreadTimes loop = new ThreadTimes(0, 0);
    private final BackgroundShare share = new BackgroundShare(() -> now);
    private BackgroundShare.Job job = share.newJob(Work.WARM_UP);

    /**
     * Returns the part of the time for which a job that always has work got to run.
     *
     * @param running the part of the time for which the loop runs
     * @param waiting the part for which it waits for a core, given 1 while the job runs and otherwise 0
     */
    private double run(int seconds, double running, DoubleUnaryOperator waiting) {
        int worked = 0;
        for (int millis = 0; millis < seconds * 1000; millis++) {
            int works = job.mayRun() ? 1 : 0;
            now += MILLI;
            job.charge(works * MILLI);
            worked += works;
            nanosOnEachCore += (long) (works * loadOfTheJob * MILLI);
            loop = new ThreadTimes(
                    loop.runningNanos() + (long) (running * MILLI),
                    loop.waitingNanos() + (long) (waiting.applyAsDouble(works) * MILLI));
            if (now % BackgroundShare.REVIEW_NANOS == 0) {
                share.review(loop, nanosOnEachCore);
            }
        }
        return worked / (seconds * 1000.0);
    }

    @Test
    void aBusyLoopWithACoreOfItsOwnHoldsNothingBack() {
        assertThat(run(10, 0.9, _ -> 0.005)).isEqualTo(1);
    }

    /** No commit is counted, so a cluster that stands still for lack of CPU does not pass for a calm one. */
    @ParameterizedTest
    @EnumSource
    void aStarvedLoopLeavesOnlyTheLeastShareUntilItIsFed(Work work) {
        job = share.newJob(work);
        run(5, 0.05, _ -> 0.5);
        assertThat(run(60, 0.05, _ -> 0.5)).isBetween(0.9 * work.leastShare, 1.1 * work.leastShare);
        run(2, 0.05, _ -> 0);
        assertThat(run(1, 0.05, _ -> 0)).isEqualTo(1);
    }

    @Test
    void aJobLeavesABusyFollowerTheTimeToKeepUp() {
        double running = 0.7;
        double waitingBesideTheJob = 0.6;
        double worked = run(60, running, works -> works * waitingBesideTheJob);
        assertThat(worked).isGreaterThan(Work.WARM_UP.leastShare);
        assertThat(running + worked * waitingBesideTheJob).isLessThan(0.85);
    }

    @Test
    void aJobThatFillsTheNodesOwnCoresIsHeldBackOnlyIfTheLoopNeedsThem() {
        loadOfTheJob = 1;
        assertThat(run(60, 0.3, works -> works * 0.35)).isEqualTo(1);
        assertThat(0.7 + run(60, 0.7, works -> works * 0.6) * 0.6).isLessThan(0.85);
    }

    @Test
    void aJobSavesUpNoMoreThanItsBurst() {
        now += TimeUnit.HOURS.toNanos(1);
        job.charge(0);
        job.charge(Work.WARM_UP.burstNanos);
        assertThat(job.mayRun()).isTrue();
        job.charge(MILLI);
        assertThat(job.mayRun()).isFalse();
    }

    @Test
    void aRestIsNotCountedAsWork() {
        job.charge(1000 * MILLI);
        job.rest(() -> {
            now += 500 * MILLI;
            return true;
        });
        assertThat(now).isEqualTo(1000 * MILLI);
        assertThat(job.mustRest()).isFalse();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void theKernelCountsAThreadsTime() throws Exception {
        Thread.sleep(1);
        assertThat(ThreadTimes.read(Path.of("/proc/thread-self")).runningNanos())
                .isPositive();
    }
}
