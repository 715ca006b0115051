package io.twinlog.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.protocol.Generations;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TicketRenewalTest {
    private record Device(String id, List<String> renewed) implements OpenConnections.Holder {
        @Override
        public CompletableFuture<?> giveUp() {
            return CompletableFuture.completedFuture(true);
        }

        @Override
        public void onClose(Why why) {}

        @Override
        public void onChanged() {
            renewed.add(id);
        }
    }

    private final OpenConnections connections = new OpenConnections();
    private final List<String> renewed = new ArrayList<>();
    private final TicketRenewal renewal = new TicketRenewal(connections);

    TicketRenewalTest() {
        IntStream.range(0, 1501).mapToObj(Integer::toString).forEach(id -> {
            var _ = connections.take(id, new Device(id, renewed));
        });
    }

    @Test
    void aSwitchOfSitesRenewsEveryTicketInHalfAMinute() {
        renewal.onEpoch(1);
        renewal.onEpoch(2);
        IntStream.range(0, 33).forEach(_ -> renewal.step());
        assertThat(renewed).isEmpty();

        renewal.onEpoch(Generations.start(2) + 3);
        IntStream.range(0, 33).forEach(_ -> renewal.step());

        assertThat(renewed).containsExactlyInAnyOrderElementsOf(connections.ids());
    }

    @Test
    void eachTicketIsRenewedOnceInARoundAndFewAtATime() {
        for (int step = 0; step < 2 * TicketRenewal.STEPS_OF_A_ROUND; step++) {
            int before = renewed.size();
            renewal.step();
            assertThat(renewed.size() - before).isLessThanOrEqualTo(3);
        }

        assertThat(renewed).containsExactlyInAnyOrderElementsOf(connections.ids());
    }
}
