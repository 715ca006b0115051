package io.twinlog.agent;

import io.twinlog.broker.Connection;
import io.twinlog.broker.ConnectionListener;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lets one admission or resumption at a time use a connection's ID. An adapter that reconnects resumes what the agent may still
 * hold or be releasing, and that release would delete the new row. All but {@link #keepAll} is for the agent's thread.
 */
final class OpenConnections {
    /** One user of an ID. */
    interface Holder extends ConnectionListener {
        /** Asks it to release the connection. Completes once Twinlog has forgotten it. */
        CompletableFuture<?> giveUp();
    }

    private final Map<String, Holder> holders = new HashMap<>();
    private volatile boolean keepsAll;

    /** Completes once no earlier holder is left. */
    CompletableFuture<?> take(String id, Holder holder) {
        Holder earlier = holders.put(id, holder);
        return earlier == null ? CompletableFuture.completedFuture(true) : earlier.giveUp();
    }

    @Nullable
    Holder holderOf(String id) {
        return holders.get(id);
    }

    int size() {
        return holders.size();
    }

    List<String> ids() {
        return List.copyOf(holders.keySet());
    }

    void forget(String id, Holder holder) {
        holders.remove(id, holder);
    }

    /** Cancels the call, or releases what it has given. Never completes once the agent is stopping. */
    CompletableFuture<?> release(CompletableFuture<Connection> opening) {
        if (keepsAll) {
            return new CompletableFuture<>();
        }
        opening.cancel(false);
        return opening.isCompletedExceptionally()
                ? CompletableFuture.completedFuture(true)
                : opening.resultNow().release();
    }

    void keepAll() {
        keepsAll = true;
    }
}
