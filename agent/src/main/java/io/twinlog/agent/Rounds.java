package io.twinlog.agent;

import io.twinlog.client.TwinlogException;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats a task that blocks, on a thread of its own. After a failure it pauses for longer, and logs each new cause. */
final class Rounds implements AutoCloseable {
    interface Task {
        void run() throws InterruptedException;
    }

    private static final Logger LOG = LoggerFactory.getLogger(Rounds.class);
    private static final long PAUSE_MILLIS = 50;
    private static final long LONGEST_PAUSE_MILLIS = 1000;
    private static final int MOST_AT_ONCE = 256;

    /** Below the 15 s for which RabbitMQ waits for an answer. */
    static final Duration PATIENCE = Duration.ofSeconds(10);

    private final String purpose;
    private final Thread thread;
    private volatile @Nullable String problem;

    /** @param purpose completes "The agent cannot …" */
    Rounds(String purpose, Task task) {
        this.purpose = purpose;
        this.thread = Thread.ofVirtual().unstarted(() -> repeat(task));
    }

    void start() {
        thread.start();
    }

    /** Does something once, on a thread that may block. */
    static <T> CompletableFuture<T> supply(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, Thread.ofVirtual()::start);
    }

    /** Does something for each, many at a time, and fails if that does. */
    static <T> void forEach(Collection<T> items, Consumer<T> action) {
        var _ = items.stream()
                .gather(Gatherers.mapConcurrent(MOST_AT_ONCE, item -> {
                    action.accept(item);
                    return true;
                }))
                .toList();
    }

    /** Waits for something that the task brings about, and fails with the task's problem if that takes too long. */
    CompletableFuture<?> await(CompletableFuture<?> outcome) {
        return outcome.isDone()
                ? outcome
                : outcome.copy()
                        .orTimeout(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                        .exceptionally(_ -> {
                            throw new IllegalStateException(
                                    "the agent has yet to " + purpose + (problem == null ? "" : ": " + problem));
                        });
    }

    private void repeat(Task task) {
        try {
            for (long pause = PAUSE_MILLIS;
                    ;
                    Thread.sleep(ThreadLocalRandom.current().nextLong(pause / 2, pause))) {
                pause = succeeds(task) ? PAUSE_MILLIS : Math.min(2 * pause, LONGEST_PAUSE_MILLIS);
            }
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        }
    }

    private boolean succeeds(Task task) throws InterruptedException {
        try {
            task.run();
            problem = null;
        } catch (RuntimeException failure) {
            String cause = String.valueOf(TwinlogException.unwrap(failure).getMessage());
            if (!cause.equals(problem) && !thread.isInterrupted()) {
                LOG.warn("The agent cannot {}: {}", purpose, cause);
            }
            problem = cause;
        }
        return problem == null;
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
