package io.twinlog.broker;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** Hears what becomes of a {@link Connection}, on any of the broker's threads. It must not block. */
@FunctionalInterface
public interface ConnectionListener {
    enum Why {
        /** A later connection has taken the client ID. */
        DISPLACED,
        /** It was kicked, or its client ID was banned. */
        KICKED,
        /** The user's row no longer accepts the password or the client ID, has lost a role, or has another tenant. */
        USER,
        /** The broker was closed, or can no longer use the cluster. */
        CLOSED
    }

    /** Close the connection, and then {@linkplain Connection#release release} it. This comes at most once. */
    void onClose(Why why);

    /** Its {@link Connection#rights} or its {@link Connection#resumption} may be new. End the subscriptions that are now forbidden. */
    default void onChanged() {}

    /** See {@link io.twinlog.registry.Listener#isStillOpen}. */
    default CompletionStage<Boolean> isStillOpen() {
        return CompletableFuture.completedFuture(true);
    }
}
