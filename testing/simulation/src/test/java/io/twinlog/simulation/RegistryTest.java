package io.twinlog.simulation;

import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Arguments;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.cluster.ClusterSettings;
import io.twinlog.node.NodeSettings;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.registry.Admission;
import io.twinlog.registry.Arrival;
import io.twinlog.registry.Listener;
import io.twinlog.registry.Loss;
import io.twinlog.registry.Owner;
import io.twinlog.registry.Registration;
import io.twinlog.registry.Registry;
import io.twinlog.simulation.world.Task;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future.State;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RegistryTest {
    enum Fate {
        DIES,
        FREEZES,
        CLOSES,
        LIVES
    }

    /** The first broker's lease and timeout outlast the cut, so its admissions can run when that heals. */
    @ParameterizedTest
    @EnumSource
    void anAdmissionThatWasHeldUpDoesNotDisplaceItsDevicesNextConnection(Fate fate) {
        LongStream.of(4, 5, 6, 7).forEach(seed -> holdUpAnAdmission(seed, fate));
    }

    private static void holdUpAnAdmission(long seed, Fate fate) {
        try (SimulatedCluster cluster = SimulatedCluster.start(seed, 3)) {
            Registry other = open(cluster, "other", 10);
            Twinlog db = cluster.connect();
            Registry late = cluster.await(
                    Registry.of(db, "late").ttl(Duration.ofSeconds(10)).openAsync());
            SimulatedClient client = cluster.clients().getLast();
            CompletableFuture<Admission> first = admitWhileCutOff(cluster, late, client);
            switch (fate) {
                case DIES -> client.task().kill();
                case FREEZES -> client.task().pause();
                case CLOSES -> db.close();
                case LIVES -> cluster.runFor(1100 * MILLISECOND);
            }

            List<Loss> losses = new ArrayList<>();
            Admission second = cluster.await(other.admitAsync("device", Arguments.none(), losses::add));
            cluster.heal();
            cluster.runFor(5 * SECOND);

            assertThat(losses).isEmpty();
            assertThat(cluster.await(other.ownerAsync("device")))
                    .contains(new Owner("other", second.registration().connection()));
            assertThat(second.registration().isLive()).isTrue();
            switch (fate) {
                case DIES, FREEZES -> assertThat(first.state()).isEqualTo(State.RUNNING);
                case CLOSES -> assertThat(first.exceptionNow()).isInstanceOf(TwinlogException.UnknownOutcome.class);
                case LIVES -> assertThat(first.exceptionNow()).isInstanceOf(TwinlogException.Refused.class);
            }
        }
    }

    @Test
    void aDeadBrokersAdmissionThatFindsTheIdFreeDoesNotKeepItFromAConnectionThatComesBack() {
        try (SimulatedCluster cluster = SimulatedCluster.start(4, 3)) {
            Registry paused = open(cluster, "paused", 1);
            Task process = cluster.clients().getLast().task();
            Registry onlooker = open(cluster, "onlooker", 10);
            Registry late = open(cluster, "late", 10);
            SimulatedClient client = cluster.clients().getLast();
            var _ = admitWhileCutOff(cluster, late, client);
            // It never wakes. If its socket closed, the admission would run only if it happened to arrive before the
            // close.
            client.task().pause();
            List<String> news = new ArrayList<>();
            cluster.await(paused.admitAsync("device", Arguments.none(), new Noting("device", news)));
            process.pause();
            cluster.runFor(2 * SECOND);
            cluster.heal();
            cluster.runFor(3 * SECOND);
            assertThat(cluster.await(onlooker.ownerAsync("device")).map(Owner::broker))
                    .contains("late");

            process.resume();
            cluster.runFor(15 * SECOND);

            assertThat(news).containsExactly("device is restored");
        }
    }

    @Test
    void aDeviceThatArrivedLongAgoDoesNotDisplaceItsNextConnection() {
        try (SimulatedCluster cluster = SimulatedCluster.start(4, 3)) {
            Registry slow = open(cluster, "slow", 10);
            Arrival arrival = slow.arrive();
            cluster.runFor(2 * SECOND);
            Admission next = cluster.await(open(cluster, "other", 10).admitAsync("device", Arguments.none(), _ -> {}));
            cluster.await(slow.admitAsync("another", Arguments.none(), _ -> {}));
            CompletableFuture<Admission> late = arrival.admitAsync("device", Arguments.none(), _ -> {});
            cluster.runFor(SECOND);

            assertThat(late.exceptionNow()).isInstanceOf(TwinlogException.Refused.class);
            assertThat(next.registration().isLive()).isTrue();
        }
    }

    @Test
    void anArrivalWhoseAdmissionCommitsAfterAnOutageIsAdmitted() {
        try (SimulatedCluster cluster = SimulatedCluster.start(4, 3)) {
            Registry broker = open(cluster, "broker", 60);
            List<SimulatedNode> followers = cluster.nodesExcept(List.of(cluster.awaitLeader()));
            followers.forEach(SimulatedNode::pause);
            CompletableFuture<Admission> admission = broker.arrive().admitAsync("device", Arguments.none(), _ -> {});
            cluster.runFor(15 * SECOND);
            followers.forEach(SimulatedNode::resume);

            assertThat(cluster.await(admission).registration().isLive()).isTrue();
        }
    }

    @Test
    void anAdmissionThatWantsAFreeIdWaitsForAReleaseButNotForEver() {
        try (SimulatedCluster cluster = SimulatedCluster.start(4, 3)) {
            Registry east = open(cluster, "east", 10);
            Registry west = open(cluster, "west", 10);
            Admission first = cluster.await(admitIfFree(east));
            CompletableFuture<Admission> rival = admitIfFree(west);
            cluster.runFor(3 * SECOND);
            assertThat(rival.exceptionNow()).hasMessageContaining("in use");

            CompletableFuture<Admission> moved = admitIfFree(west);
            cluster.runFor(500 * MILLISECOND);
            first.registration().release();
            assertThat(cluster.await(moved).displaced()).isEmpty();
        }
    }

    enum Gap {
        PAUSE,
        PAUSE_IN_WHICH_THE_FIRST_CLOSED,
        PAUSE_AND_RESET,
        PAUSE_AND_TAKEOVER
    }

    @ParameterizedTest
    @EnumSource
    void anIdThatOnlySeemedFreeStaysWithItsFirstConnection(Gap gap) {
        try (SimulatedCluster cluster = SimulatedCluster.start(4, 3)) {
            Registry other = open(cluster, "other", 10);
            Registry paused = open(cluster, "paused", 1);
            Task process = cluster.clients().getLast().task();
            Registration first = cluster.await(admitIfFree(paused)).registration();
            process.pause();
            cluster.runFor(3 * SECOND);
            Registration second = cluster.await(
                            gap == Gap.PAUSE_AND_TAKEOVER
                                    ? other.admitAsync("device", Arguments.none(), _ -> {})
                                    : admitIfFree(other))
                    .registration();
            if (gap == Gap.PAUSE_AND_RESET) {
                cluster.nodes().forEach(SimulatedNode::kill);
                cluster.nodes().forEach(SimulatedNode::start);
                cluster.runFor(10 * SECOND);
            }
            process.resume();
            cluster.runFor(800 * MILLISECOND);
            if (gap == Gap.PAUSE_IN_WHICH_THE_FIRST_CLOSED) {
                first.release();
            }
            cluster.runFor(10 * SECOND);

            Registration stays = gap == Gap.PAUSE || gap == Gap.PAUSE_AND_RESET ? first : second;
            assertThat(List.of(first, second)).filteredOn(Registration::isLive).containsExactly(stays);
            assertThat(cluster.await(other.ownerAsync("device")).map(Owner::connection))
                    .contains(stays.connection());
        }
    }

    @Test
    void aConnectionThatClosedInAPauseDisplacesNobodyHoweverLateItsRelease() {
        try (SimulatedCluster cluster = SimulatedCluster.start(4, 3)) {
            Registry other = open(cluster, "other", 10);
            Registry paused = open(cluster, "paused", 1);
            Task process = cluster.clients().getLast().task();
            CompletableFuture<Boolean> socketIsOpen = new CompletableFuture<>();
            Listener slowBroker = new Listener() {
                @Override
                public void onLost(Loss why) {}

                @Override
                public CompletableFuture<Boolean> isStillOpen() {
                    return socketIsOpen;
                }
            };
            Registration first = cluster.await(paused.arrive().admitIfFreeAsync("device", Arguments.none(), slowBroker))
                    .registration();
            process.pause();
            cluster.runFor(3 * SECOND);
            Registration second = cluster.await(admitIfFree(other)).registration();
            process.resume();
            cluster.runFor(5 * SECOND);
            socketIsOpen.complete(false);
            cluster.runFor(5 * SECOND);

            assertThat(List.of(first, second)).filteredOn(Registration::isLive).containsExactly(second);
            assertThat(cluster.await(other.ownerAsync("device")).map(Owner::connection))
                    .contains(second.connection());
        }
    }

    private static CompletableFuture<Admission> admitIfFree(Registry broker) {
        return broker.arrive().admitIfFreeAsync("device", Arguments.none(), _ -> {});
    }

    @Test
    void aBrokerThatCannotWriteStillLearnsThatItHasLost() {
        try (SimulatedCluster cluster = SimulatedCluster.start(
                4, 3, node -> new NodeSettings(node, EngineSettings.withBudgets(1 << 20, 1 << 20, 1 << 20)))) {
            Registry other = open(cluster, "other", 10);
            Registry paused = open(cluster, "paused", 1);
            Task process = cluster.clients().getLast().task();
            List<Loss> losses = new ArrayList<>();
            cluster.await(paused.admitAsync("device", Arguments.none(), losses::add));
            process.pause();
            cluster.runFor(3 * SECOND);
            Admission moved = cluster.await(other.admitAsync("device", Arguments.none(), _ -> {}));
            boolean full = false;
            for (int i = 0; !full; i++) {
                full = cluster.await(other.admitAsync("filler" + i, Arguments.none(), _ -> {})
                        .handle((_, error) -> error != null));
            }

            process.resume();
            cluster.runFor(25 * SECOND);

            assertThat(losses).containsExactly(Loss.DISPLACED);
            assertThat(moved.registration().isLive()).isTrue();
        }
    }

    @Test
    void manyRivalsForOneIdAreAllAdmittedAndTheLastStays() {
        try (SimulatedCluster cluster = SimulatedCluster.start(4, 3)) {
            List<Registry> brokers = List.of(open(cluster, "a", 10), open(cluster, "b", 10), open(cluster, "c", 10));
            List<Admission> admissions = IntStream.range(0, 2000)
                    .mapToObj(number -> brokers.get(number % 3).admitAsync("device", Arguments.none(), _ -> {}))
                    .toList()
                    .stream()
                    .map(cluster::await)
                    .toList();
            cluster.runFor(SECOND);

            assertThat(admissions)
                    .filteredOn(admission -> admission.registration().isLive())
                    .containsExactly(Collections.max(admissions, Comparator.comparing(Admission::version)));
        }
    }

    private static Registry open(SimulatedCluster cluster, String broker, int ttlSeconds) {
        return cluster.await(Registry.of(cluster.connect(), broker)
                .ttl(Duration.ofSeconds(ttlSeconds))
                .openAsync());
    }

    private static CompletableFuture<Admission> admitWhileCutOff(
            SimulatedCluster cluster, Registry broker, SimulatedClient client) {
        cluster.await(broker.admitAsync("earlier", Arguments.none(), _ -> {}));
        cluster.nodes().forEach(node -> cluster.network().cut(client.task().host(), node.host()));
        CompletableFuture<Admission> admission = broker.admitAsync("device", Arguments.none(), _ -> {});
        // A goodbye cancels the calls that arrive with it. These keep it apart from the first.
        for (int i = 0; i < 30; i++) {
            var _ = broker.admitAsync("another" + i, Arguments.none(), _ -> {});
            cluster.runFor(MILLISECOND);
        }
        return admission;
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
