package io.twinlog.artemis;

import io.twinlog.launcher.Waiting;
import java.time.Duration;

/** Paces a client that tries again, and fails the test if the refusals never end. */
final class Retries {
    private static final Duration LIMIT = Duration.ofMinutes(2);

    private final long start = System.nanoTime();

    void pauseAfter(Object refusal) {
        if (System.nanoTime() - start > LIMIT.toNanos()) {
            throw new AssertionError("still refused after " + LIMIT.toSeconds() + " s: " + refusal);
        }
        Waiting.sleep(Duration.ofMillis(50));
    }
}
