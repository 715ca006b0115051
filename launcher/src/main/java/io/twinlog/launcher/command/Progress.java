package io.twinlog.launcher.command;

import java.time.Duration;
import java.util.function.Supplier;

/** Says on standard error, every two seconds until it is closed, how long work stands. */
public final class Progress implements AutoCloseable {
    private static final Duration PERIOD = Duration.ofSeconds(2);

    private final Thread reporter;

    public Progress(Supplier<String> state) {
        reporter = Thread.ofPlatform().daemon().start(() -> {
            try {
                for (Duration elapsed = PERIOD; ; elapsed = elapsed.plus(PERIOD)) {
                    Thread.sleep(PERIOD);
                    System.err.println(elapsed.toSeconds() + " s: " + state.get());
                }
            } catch (InterruptedException e) {
                // The work is over.
            }
        });
    }

    @Override
    public void close() {
        reporter.interrupt();
    }
}
