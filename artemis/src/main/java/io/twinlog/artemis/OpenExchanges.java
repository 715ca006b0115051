package io.twinlog.artemis;

import io.twinlog.broker.Broker;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.activemq.artemis.core.config.Configuration;
import org.slf4j.LoggerFactory;

/**
 * The connections whose messages of QoS 2 Artemis has yet to answer. A stop closes the sockets and the journal in an order that leaves
 * those answers unknown, so the devices' receipts are settled just before it does that.
 */
final class OpenExchanges {
    /** The end of a graceful stop's time, which goes to the receipts. */
    static final long LAST_MILLIS = 2000;

    private static final long NO_TIMEOUT = -1;
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final Set<Repeats> waiting = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<Boolean> settled = new CompletableFuture<>();
    private final CompletableFuture<Boolean> due = new CompletableFuture<>();
    private final CompletableFuture<Void> left;
    private volatile boolean isStopping;

    OpenExchanges(Broker broker) {
        left = due.thenCompose(now -> leaveReceipts(broker));
    }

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

    /** The broker has begun to stop. If it does so gracefully, it serves its clients until they leave or its time is up. */
    void beforeStop(Configuration artemis) {
        long grace = artemis.isGracefulShutdownEnabled() ? artemis.getGracefulShutdownTimeout() : 0;
        if (grace > LAST_MILLIS) {
            var unused = due.completeOnTimeout(true, grace - LAST_MILLIS, TimeUnit.MILLISECONDS);
        } else if (grace != NO_TIMEOUT) {
            stop();
        }
    }

    /** Blocks until Twinlog has the receipts. Devices repeat at their next broker whatever they send from now on. */
    void stop() {
        due.complete(true);
        left.join();
    }

    private CompletableFuture<Void> leaveReceipts(Broker broker) {
        isStopping = true;
        if (waiting.isEmpty()) {
            settled.complete(true);
        }
        return settled.completeOnTimeout(false, PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                .thenCompose(isSettled -> broker.leaveReceipts().thenApply(written -> isSettled))
                .completeOnTimeout(false, 2 * PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                .thenAccept(areLeft -> {
                    if (!areLeft) {
                        LoggerFactory.getLogger(OpenExchanges.class)
                                .warn(
                                        "The broker stops before Twinlog has all its open messages of QoS 2, so some may arrive twice");
                    }
                });
    }
}
