package io.twinlog.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.Phaser;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CompletionsTest {
    private static final long SECOND = TimeUnit.SECONDS.toNanos(1);

    private final Completions completions = new Completions(_ -> {}, (_, _) -> {});
    private final Phaser steps = new Phaser(1);
    private final long start = System.nanoTime();
    private long end;

    @AfterEach
    void endTheReads() {
        steps.forceTermination();
    }

    @Test
    void aLongScanThatIsAtWorkDoesNotPassForAHungDisk() {
        read(this::work);

        assertThat(slowestAfterElevenSeconds()).isZero();
    }

    @Test
    void norDoesItHideAReadThatHangs() {
        read(this::work);
        read(() -> {});

        assertThat(slowestAfterElevenSeconds()).isGreaterThan(10 * SECOND);
    }

    private long slowestAfterElevenSeconds() {
        steps.arriveAndAwaitAdvance();
        long begun = System.nanoTime();
        end = begun + 11 * SECOND;
        var _ = completions.slowestReadNanos(begun + SECOND);
        steps.arriveAndAwaitAdvance();
        steps.arriveAndAwaitAdvance();
        return completions.slowestReadNanos(end);
    }

    private void read(Runnable betweenTheLooks) {
        steps.register();
        completions.submitRead(task -> Thread.ofPlatform().daemon().start(task), () -> {
            steps.arriveAndAwaitAdvance();
            steps.arriveAndAwaitAdvance();
            betweenTheLooks.run();
            steps.arriveAndAwaitAdvance();
            steps.arriveAndAwaitAdvance();
            return () -> {};
        });
    }

    /** Runs for a fiftieth of the read's time. */
    private void work() {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long enough = threads.getCurrentThreadCpuTime() + (end - start) / 50;
        while (threads.getCurrentThreadCpuTime() < enough) {
            Thread.onSpinWait();
        }
    }
}
