package io.twinlog.management;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class HashTurnsTest {
    @Test
    void aTenantWaitsForOneOfAnothersHashesAndNotForAll() throws InterruptedException {
        HashTurns turns = new HashTurns(Duration.ofMinutes(1));
        CompletableFuture<Boolean> firstEnds = new CompletableFuture<>();
        List<String> order = new CopyOnWriteArrayList<>();
        List<Thread> callers = new ArrayList<>();
        for (String tenant : List.of("acme", "acme", "acme", "beta")) {
            Thread caller =
                    Thread.ofPlatform().start(() -> turns.run(tenant, () -> order.add(tenant) && firstEnds.join()));
            while (caller.getState() != Thread.State.WAITING && caller.getState() != Thread.State.TIMED_WAITING) {
                Thread.sleep(1);
            }
            callers.add(caller);
        }

        firstEnds.complete(true);
        for (Thread caller : callers) {
            caller.join();
        }

        assertThat(order).containsExactly("acme", "beta", "acme", "acme");
    }
}
