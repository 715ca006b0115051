package io.twinlog.server.transport;

import io.netty.channel.EventLoop;
import java.util.concurrent.CompletableFuture;

/** Where a node may pass a client's connection on to. */
public interface Destinations {
    /** Its address, or empty if none is known. It is asked on the loop. */
    String lockManager();

    /** Whether a node of this cluster has the address, as far as the token's holder may know. It is asked on the loop. */
    default CompletableFuture<Boolean> isNode(String address, String token, EventLoop thread) {
        return CompletableFuture.completedFuture(false);
    }
}
