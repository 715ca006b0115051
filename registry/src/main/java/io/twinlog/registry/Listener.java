package io.twinlog.registry;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/**
 * Hears what becomes of one admitted connection. A registry calls its listeners one at a time, off the client's event
 * thread. They may block, which delays the news for its other connections.
 */
@FunctionalInterface
public interface Listener {
    /** Close the connection. This comes at most once, only after an admission that succeeded, and needs no release. */
    void onLost(Loss why);

    /**
     * The connection still has its ID, but its rows may have gone with a reset or an expired lease. The registry has
     * written its own and the {@linkplain Registry.Builder#rows declared ones} again. Write any others now.
     */
    default void onRestored() {}

    /** A resumed connection's rows cannot be put back for now, as while the tables are full. The registry goes on trying. */
    default void onDelayed() {}

    /**
     * Asked before this connection takes its ID back from one that {@linkplain Arrival#admitIfFreeAsync found it free}, which may
     * be the same device. A broker that can be slow to release a closed connection should look at its socket.
     */
    default CompletionStage<Boolean> isStillOpen() {
        return CompletableFuture.completedFuture(true);
    }
}
