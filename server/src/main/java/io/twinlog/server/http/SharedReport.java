package io.twinlog.server.http;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes one report at a time, for all who have asked since the last one was begun. So any number of callers cost the node
 * no more than one that never rests, and none gets a report from before it asked. Safe on any thread.
 */
final class SharedReport<T> {
    private final Supplier<CompletableFuture<T>> maker;
    private @Nullable CompletableFuture<T> next;
    private boolean making;

    SharedReport(Supplier<CompletableFuture<T>> maker) {
        this.maker = maker;
    }

    CompletableFuture<T> get() {
        CompletableFuture<T> report;
        synchronized (this) {
            report = next = next != null ? next : new CompletableFuture<>();
        }
        makeNext();
        return report.copy();
    }

    private void makeNext() {
        CompletableFuture<T> report;
        synchronized (this) {
            if (making || next == null) {
                return;
            }
            making = true;
            report = next;
            next = null;
        }
        var _ = CompletableFuture.completedFuture(maker)
                .thenCompose(Supplier::get)
                .whenComplete((made, failure) -> {
                    synchronized (this) {
                        making = false;
                    }
                    var _ = failure == null ? report.complete(made) : report.completeExceptionally(failure);
                    makeNext();
                });
    }
}
