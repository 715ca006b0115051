package io.twinlog.artemis;

import io.twinlog.broker.Broker;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/**
 * The connections whose messages of QoS 2 Artemis has yet to answer. A stop closes the sockets and the journal in an order that leaves
 * those answers unknown, so the devices' receipts are settled before it begins.
 */
final class OpenExchanges {
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final Set<Repeats> waiting = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<Boolean> settled = new CompletableFuture<>();
    private volatile boolean isStopping;

    /** Call it before a packet can change the receipts, and then {@link #leave}. False if it is too late for that. */
    boolean enter(Repeats connection) {
        waiting.add(connection);
        return !isStopping;
    }

    /** It awaits no answer. */
    void leave(Repeats connection) {
        waiting.remove(connection);
        if (isStopping && waiting.isEmpty()) {
            settled.complete(true);
        }
    }

    /** Blocks until Twinlog has the receipts. Devices repeat at their next broker whatever they send from now on. */
    void stop(Broker broker) {
        isStopping = true;
        if (waiting.isEmpty()) {
            settled.complete(true);
        }
        boolean areLeft = settled.completeOnTimeout(false, PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                .thenCompose(isSettled -> broker.leaveReceipts().thenApply(left -> isSettled))
                .completeOnTimeout(false, 2 * PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        if (!areLeft) {
            LoggerFactory.getLogger(OpenExchanges.class)
                    .warn(
                            "The broker stops before Twinlog has all its open messages of QoS 2, so some may arrive twice");
        }
    }
}
