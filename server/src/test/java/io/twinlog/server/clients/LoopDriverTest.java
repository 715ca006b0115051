package io.twinlog.server.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.DefaultEventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LoopDriverTest {
    @Test
    void aTimerBeyondTheCloseIsNeitherDroppedNorRunEarlyWhenTheThreadEnds() throws Exception {
        DefaultEventLoop thread = new DefaultEventLoop();
        LoopDriver driver = new LoopDriver(thread, (_, _) -> {
            throw new AssertionError("it connects to nothing");
        });
        long delay = TimeUnit.MILLISECONDS.toNanos(200);
        long begun = driver.nanoTime();
        CompletableFuture<Long> ranAt = new CompletableFuture<>();

        driver.execute(() -> driver.scheduleBeyondClose(delay, () -> ranAt.complete(driver.nanoTime())));
        thread.shutdownGracefully(0, 0, TimeUnit.SECONDS).await();

        assertThat(ranAt.get(1, TimeUnit.MINUTES) - begun).isGreaterThanOrEqualTo(delay);
    }

    @Test
    void aTimerThatTheThreadsEndCancelsStillRuns() throws Exception {
        DefaultEventLoop thread = new DefaultEventLoop();
        LoopDriver driver = new LoopDriver(thread, (_, _) -> {
            throw new AssertionError("it connects to nothing");
        });
        CompletableFuture<Boolean> ran = new CompletableFuture<>();

        thread.submit(() -> driver.schedule(TimeUnit.HOURS.toNanos(1), () -> ran.complete(true)))
                .await();
        thread.shutdownGracefully(0, 0, TimeUnit.SECONDS).await();

        assertThat(ran.get(20, TimeUnit.SECONDS)).isTrue();
    }
}
