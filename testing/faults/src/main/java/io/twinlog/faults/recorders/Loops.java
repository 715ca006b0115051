package io.twinlog.faults.recorders;

import io.twinlog.faults.report.Chronicle;
import io.twinlog.faults.report.Chronicle.Result.State;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The recorders' threads. */
final class Loops {
    /** For telling stuck from slow. */
    static final Duration PATIENCE = Duration.ofMinutes(2);

    private final List<CompletableFuture<Void>> running = new ArrayList<>();
    private final CompletableFuture<Boolean> stopped = new CompletableFuture<>();
    private final Chronicle chronicle;
    private final Random random;

    Loops(Chronicle chronicle, Random random) {
        this.chronicle = chronicle;
        this.random = random;
    }

    /** Runs the step again and again, after random pauses of up to this length. A step that throws fails the run. */
    void repeat(int mostMillis, Runnable step) {
        Runnable loop = () -> {
            while (pause(mostMillis)) {
                step.run();
            }
        };
        running.add(CompletableFuture.runAsync(
                        loop, Thread.ofPlatform().name("recorder").daemon()::start)
                .exceptionally(this::fail));
    }

    private @Nullable Void fail(Throwable error) {
        chronicle.result("recorder", chronicle.now(), State.FAILED, "it could not go on: " + error.getCause());
        return null;
    }

    /** Returns false, and at once, if the loops are to stop. */
    boolean pause(int mostMillis) {
        return !stopped.copy()
                .completeOnTimeout(false, random.nextInt(mostMillis), TimeUnit.MILLISECONDS)
                .join();
    }

    boolean areStopped() {
        return stopped.isDone();
    }

    void stop() {
        stopped.complete(true);
    }

    /** Waits for the last steps. */
    void join() {
        running.forEach(loop ->
                loop.orTimeout(2 * PATIENCE.toSeconds(), TimeUnit.SECONDS).join());
    }
}
