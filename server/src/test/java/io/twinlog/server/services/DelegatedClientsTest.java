package io.twinlog.server.services;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Twinlog;
import io.twinlog.client.port.Link;
import io.twinlog.ports.Authenticator;
import io.twinlog.server.clients.LoopDriver;
import io.twinlog.server.security.Delegation;
import io.twinlog.server.security.Mandate;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DelegatedClientsTest {
    private static final Link SILENT =
            (Link) Proxy.newProxyInstance(Link.class.getClassLoader(), new Class<?>[] {Link.class}, (_, _, _) -> null);

    /** That thread may be waiting for the lock, to drop the client of a credential that has changed. */
    @Test
    void makingRoomForAnotherTenantDoesNotWaitForTheClientsThread() {
        CompletableFuture<Boolean> released = new CompletableFuture<>();
        try (DelegatedClients clients = new DelegatedClients(Authenticator.OPEN, (_, thread) -> {
            thread.execute(released::join);
            return Twinlog.options(List.of("127.0.0.1:1")).connect(new LoopDriver(thread, (_, _) -> SILENT));
        })) {
            CompletableFuture<Void> served = CompletableFuture.runAsync(() -> {
                for (int tenant = 0; tenant < 3 * Turns.RUNNING; tenant++) {
                    clients.using(new Delegation(new Mandate(true, "mqtt", "t" + tenant), "t" + tenant), _ -> true);
                }
            });
            try {
                assertThat(served).succeedsWithin(Duration.ofSeconds(30));
            } finally {
                released.complete(true);
            }
        }
    }
}
