package io.twinlog.simulation;

import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Arguments;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.core.cluster.ClusterSettings;
import io.twinlog.core.manager.EngineSettings;
import io.twinlog.core.node.NodeSettings;
import io.twinlog.registry.Admission;
import io.twinlog.registry.Listener;
import io.twinlog.registry.Loss;
import io.twinlog.registry.Registry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RegistryTest {
    /** The closed broker's lease outlasts the test, so only the admission's deadline can stop it. */
    @ParameterizedTest
    @ValueSource(longs = {4, 5, 6, 7})
    void aDeviceThatAClosedBrokerRefusedIsNotDisplacedByItsOwnFirstTry(long seed) {
        try (SimulatedCluster cluster = SimulatedCluster.start(seed, 3)) {
            Registry other =
                    cluster.await(Registry.of(cluster.connect(), "other").openAsync());
            Twinlog db = cluster.connect(options -> options.timeout(Duration.ofSeconds(1)));
            SimulatedClient client = cluster.clients().getLast();
            Registry closing = cluster.await(
                    Registry.of(db, "closing").ttl(Duration.ofSeconds(10)).openAsync());
            cluster.nodes().forEach(node -> cluster.network().cut(client.task().host(), node.host()));
            long askedAt = cluster.world().now();
            CompletableFuture<Admission> first = closing.admitAsync("device", Arguments.none(), _ -> {});
            // The goodbye cancels calls that arrive with it. With more of them, some seeds deliver the bytes in pieces.
            for (int i = 0; i < 30; i++) {
                var _ = closing.admitAsync("another" + i, Arguments.none(), _ -> {});
                cluster.runFor(MILLISECOND);
            }

            db.close();
            cluster.await("the first try is refused", first::isDone);
            long refusedAfter = cluster.world().now() - askedAt;
            List<Loss> losses = new ArrayList<>();
            Admission second = cluster.await(other.admitAsync("device", Arguments.none(), losses::add));
            cluster.heal();
            cluster.runFor(2 * SECOND);

            assertThat(losses).isEmpty();
            assertThat(second.registration().isLive()).isTrue();
            assertThat(first.exceptionNow()).isInstanceOf(TwinlogException.UnknownOutcome.class);
            assertThat(refusedAfter).as("the client's timeout").isLessThan(1050 * MILLISECOND);
        }
    }

    @Test
    void aBrokerThatMissedNoticesDropsTheDisplacedAndWritesNothingForTheRest() {
        try (SimulatedCluster cluster = SimulatedCluster.start(1, 3, RegistryTest::withAShortHistory)) {
            Registry other =
                    cluster.await(Registry.of(cluster.connect(), "other").openAsync());
            Registry broker = cluster.await(Registry.of(cluster.connect(), "broker")
                    .ttl(Duration.ofSeconds(30))
                    .openAsync());
            SimulatedClient client = cluster.clients().getLast();
            List<String> news = new ArrayList<>();
            for (int i = 0; i < 50; i++) {
                cluster.await(broker.admitAsync("device" + i, Arguments.none(), new Noting("device" + i, news)));
            }
            cluster.runFor(3 * SECOND);
            news.clear();
            cluster.nodes().forEach(node -> cluster.network().cut(client.task().host(), node.host()));
            cluster.runFor(4 * SECOND);
            Admission last = null;
            for (int i = 0; i < 50; i++) {
                last = cluster.await(other.admitAsync(i == 0 ? "device0" : "another" + i, Arguments.none(), _ -> {}));
            }

            cluster.heal();
            cluster.runFor(5 * SECOND);

            assertThat(news).containsExactly("device0 is DISPLACED");
            Admission next = cluster.await(other.admitAsync("next", Arguments.none(), _ -> {}));
            assertThat(next.version().position() - last.version().position())
                    .as("entries in the log meanwhile")
                    .isLessThan(25);
        }
    }

    private record Noting(String device, List<String> news) implements Listener {
        @Override
        public void onLost(Loss why) {
            news.add(device + " is " + why);
        }

        @Override
        public void onRestored() {
            news.add(device + " is restored");
        }
    }

    private static NodeSettings withAShortHistory(ClusterSettings node) {
        return new NodeSettings(node.with(ClusterSettings.Sizes.DEFAULT.withWindowBytes(2000)), EngineSettings.DEFAULT);
    }
}
