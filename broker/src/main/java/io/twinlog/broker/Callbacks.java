package io.twinlog.broker;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Keeps one listener's or task's failure from the work that is done for others. */
final class Callbacks {
    private Callbacks() {}

    /** Like {@link CompletableFuture#whenComplete}, but it passes no failure on, for which that would take a stack trace. */
    static <T> void when(CompletableFuture<T> outcome, BiConsumer<T, @Nullable Throwable> callback) {
        var unused = outcome.handle((value, error) -> {
            callback.accept(value, error);
            return true;
        });
    }

    /** Logs whatever it throws. */
    static void run(Runnable callback) {
        try {
            callback.run();
        } catch (Throwable error) {
            LoggerFactory.getLogger(Callbacks.class).error("A listener or task of the broker has failed", error);
        }
    }
}
