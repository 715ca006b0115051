package io.twinlog.artemis;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.activemq.artemis.core.server.ActiveMQServer;

/** Work that may block, and so runs on one of the broker's own threads. */
@FunctionalInterface
interface BrokerTask {
    void run() throws Exception;

    static CompletableFuture<?> start(ActiveMQServer server, BrokerTask task) {
        return CompletableFuture.runAsync(
                () -> {
                    try {
                        task.run();
                    } catch (Exception e) {
                        throw new CompletionException(e);
                    } finally {
                        server.getStorageManager().clearContext();
                    }
                },
                server.getThreadPool());
    }
}
