package io.twinlog.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.protocol.Generations;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    void aSwitchOfSitesRenewsEveryTicket() {
        renewal.onEpoch(1);
        renewal.onEpoch(2);
        IntStream.range(0, 33).forEach(_ -> renewal.step());
        assertThat(renewed).isEmpty();

        renewal.onEpoch(Generations.start(2) + 3);
        IntStream.range(0, 4).forEach(_ -> renewal.step());

        assertThat(renewed).containsExactlyInAnyOrderElementsOf(connections.ids());
    }

    @ParameterizedTest
    @CsvSource({"7000, 6", "200000, 33"})
    void thatTakesHalfAMinuteAtMost(int devices, int seconds) {
        IntStream.range(1501, devices).mapToObj(Integer::toString).forEach(id -> {
            var _ = connections.take(id, new Device(id, renewed));
        });
        renewal.onEpoch(1);
        renewal.onEpoch(Generations.start(2));

        IntStream.range(0, seconds).forEach(_ -> renewal.step());

        assertThat(renewed.size()).isEqualTo(devices);
        assertThat(new HashSet<>(renewed).size()).isEqualTo(devices);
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
