package io.twinlog.server.http;

import io.twinlog.client.TwinlogException;
import io.twinlog.server.admin.NodeStatus;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * This node's status, however busy its loop is. Only the loop can make one, so if that is overdue this gives the last one, which then
 * says so. The loop has at most two requests to answer. Safe on any thread.
 */
final class OwnStatus {
    /** So often it must be refreshed, or the last one may be of no use. */
    static final Duration REFRESH = Duration.ofSeconds(5);

    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private record Made(NodeStatus status, long atNanos) {}

    private final NodeHandle node;
    private CompletableFuture<?> asked = CompletableFuture.completedFuture(true);
    private CompletableFuture<?> refreshed = asked;
    private volatile @Nullable Made last;

    OwnStatus(NodeHandle node) {
        this.node = node;
    }

    /** Call it again only once the last future has completed. That fails if the loop is overdue, and has never answered. */
    synchronized CompletableFuture<NodeStatus> get() {
        if (!asked.isDone()) {
            return lastInPlaceOf(new TimeoutException());
        }
        Duration patience = last == null ? Gateways.OPERATORS_TIMEOUT : PATIENCE;
        CompletableFuture<NodeStatus> fresh = ask();
        asked = fresh;
        return fresh.copy()
                .orTimeout(patience.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionallyCompose(this::lastInPlaceOf);
    }

    synchronized void refresh() {
        refreshed = refreshed.isDone() ? ask() : refreshed;
    }

    private CompletableFuture<NodeStatus> ask() {
        return node.status().thenApply(status -> {
            last = new Made(status, System.nanoTime());
            return status;
        });
    }

    private CompletableFuture<NodeStatus> lastInPlaceOf(Throwable failure) {
        Made made = last;
        return made != null && TwinlogException.unwrap(failure) instanceof TimeoutException
                ? CompletableFuture.completedFuture(
                        made.status.asOverdue(Duration.ofNanos(System.nanoTime() - made.atNanos)))
                : CompletableFuture.failedFuture(failure);
    }
}
