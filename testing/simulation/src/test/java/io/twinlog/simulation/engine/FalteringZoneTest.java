package io.twinlog.simulation.engine;

import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.simulation.engine.EngineScenario.MEMORY;
import static io.twinlog.simulation.engine.EngineScenario.counters;
import static io.twinlog.simulation.engine.EngineScenario.id;
import static io.twinlog.simulation.engine.EngineScenario.increment;
import static io.twinlog.simulation.world.Time.MICROSECOND;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.bugs.KnownBug;
import io.twinlog.client.Twinlog;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.zones.Stalls;
import io.twinlog.zones.Stalls.Direction;
import io.twinlog.zones.Zones;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One of three zones' links stall on and off, and clients in the other two write and read. */
class FalteringZoneTest {
    private static final Stalls USUAL = Stalls.regular(300 * MILLISECOND, 500 * MILLISECOND, Direction.BOTH);

    private static final Stalls APART = new Stalls(200 * MILLISECOND, SECOND, Direction.BOTH, 1, true);

    private final Zones zones = new Zones(3, 3 * MILLISECOND, 100 * MICROSECOND);
    private SimulatedCluster cluster = SimulatedCluster.startInZones(Long.getLong("seed", 1), 9, zones);

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void callsAreQuickAgainTwoSecondsAfterTheLockManagersZoneBeginsToFalter() {
        assertQuickAfterTwoSeconds(cluster.awaitLeader().host().zone(), USUAL);
    }

    @Test
    void callsAreQuickAgainTwoSecondsAfterAnotherZoneBeginsToFalter() {
        assertQuickAfterTwoSeconds((cluster.awaitLeader().host().zone() + 1) % 3, USUAL);
    }

    /** A seed other than 0 makes the stalls irregular. */
    @ParameterizedTest
    @CsvSource({
        "300,500,IN,0", "300,500,OUT,0", "300,500,BOTH,1", "80,200,BOTH,0", "80,200,OUT,2", "150,700,IN,0",
        "100,1000,BOTH,0", "450,500,BOTH,0", "700,1000,BOTH,0", "700,1000,IN,0", "700,1000,OUT,0", "1500,2000,BOTH,0"
    })
    void soTheyAreWithOtherStallsInTheLockManagersZone(int millis, int everyMillis, Direction direction, long seed) {
        Stalls stalls = new Stalls(millis * MILLISECOND, everyMillis * MILLISECOND, direction, seed);
        assertQuickAfterTwoSeconds(cluster.awaitLeader().host().zone(), stalls);
    }

    @ParameterizedTest
    @CsvSource({"80,200,IN,0", "100,1000,OUT,0", "450,500,BOTH,0", "700,1000,IN,3", "1500,2000,OUT,0"})
    void soTheyAreWithOtherStallsElsewhereAndTheLeadStays(int millis, int everyMillis, Direction direction, long seed) {
        SimulatedNode leader = cluster.awaitLeader();
        long tenure = leader.node().cluster().leadership();
        Stalls stalls = new Stalls(millis * MILLISECOND, everyMillis * MILLISECOND, direction, seed);

        assertQuickAfterTwoSeconds((leader.host().zone() + 1) % 3, stalls);

        assertThat(leader.node().cluster().leadership()).isEqualTo(tenure);
    }

    /** The stalls come at random, so the lead leaves after one to four seconds. The examination for loss would take six. */
    @ParameterizedTest
    @CsvSource({"200,1000,BOTH,1", "100,300,BOTH,2", "60,500,IN,3", "400,800,OUT,4"})
    void callsAreSoonQuickAgainWhenEachConnectionOfTheLockManagersZoneStallsByItself(
            int millis, int everyMillis, Direction direction, long seed) {
        int sick = cluster.awaitLeader().host().zone();
        Stalls stalls = new Stalls(millis * MILLISECOND, everyMillis * MILLISECOND, direction, seed, true);

        assertQuickAfter(5 * SECOND, sick, stalls);

        assertThat(cluster.awaitLeader().host().zone()).isNotEqualTo(sick);
    }

    @Test
    void theLeadGoesBackToAZoneThatItLeftAndThatHasLongBeenWell() {
        cluster.close();
        cluster = SimulatedCluster.startInZones(1, 3, zones);
        List<Twinlog> clients = clientsOutside(0);
        for (int spell = 1; spell <= 3; spell++) {
            int sick = cluster.awaitLeader().host().zone();
            zones.falter(
                    sick,
                    new Stalls(100 * MILLISECOND, 300 * MILLISECOND, Direction.BOTH, spell, true),
                    cluster.world().now());
            var _ = slowestOver(clients, 6 * SECOND);

            assertThat(cluster.awaitLeader().host().zone())
                    .as("after spell " + spell)
                    .isNotEqualTo(sick);
            zones.recover(sick);
            var _ = slowestOver(clients.subList(0, 1), 35 * SECOND);
        }
    }

    /** Three nodes have two links out of the zone, where nine have six, so rare stalls take longer to add up. */
    @Test
    @KnownBug(journal = "a-lossy-zone-keeps-the-lead-for-seconds", failsWith = "the slowest call's milliseconds")
    void onThreeNodesTheyAreQuickAgainAfterTwoSecondsToo() {
        cluster.close();
        cluster = SimulatedCluster.startInZones(1, 3, zones);
        Stalls rare = new Stalls(300 * MILLISECOND, 3 * SECOND, Direction.BOTH, 1, true);

        assertQuickAfterTwoSeconds(cluster.awaitLeader().host().zone(), rare);
    }

    @Test
    void aZoneWhoseConnectionsStallByThemselvesGetsNoReadersAndNoLeadUntilItHasLongBeenWell() {
        SimulatedNode leader = cluster.awaitLeader();
        int sick = (leader.host().zone() + 1) % 3;
        List<Twinlog> clients = clientsOutside(sick);
        zones.falter(sick, APART, cluster.world().now());
        var _ = slowestOver(clients, 3 * SECOND);

        assertThat(cluster.nodes())
                .allMatch(node ->
                        node.node().cluster().isOnProbation() == (node.host().zone() == sick));
        assertQuickFor(clients, 2 * SECOND);

        leader.kill();
        assertThat(cluster.awaitLeader().host().zone()).isNotEqualTo(sick);
        zones.recover(sick);
        cluster.runFor(40 * SECOND);
        assertThat(cluster.nodesExcept(List.of(leader)))
                .noneMatch(node -> node.node().cluster().isOnProbation());
    }

    @Test
    void theLeadStaysWhenEveryZonesConnectionsStallByThemselves() {
        assertTheLeadStaysWhenAllFalter(APART);
    }

    @Test
    void aLaterSpellGoesUnnoticed() {
        int sick = cluster.awaitLeader().host().zone();
        List<Twinlog> clients = assertQuickAfterTwoSeconds(sick, USUAL);
        zones.recover(sick);
        var _ = slowestOver(clients, 10 * SECOND);

        zones.falter(sick, USUAL, cluster.world().now());

        assertQuickFor(clients, 2 * SECOND);
    }

    @Test
    void aLookUpThatMeetsTheFirstStallIsAnsweredByAnotherNode() {
        SimulatedNode leader = cluster.awaitLeader();
        int sick = (leader.host().zone() + 1) % 3;
        var _ = clientsOutside(sick);
        List<String> sickSeats = cluster.nodes().stream()
                .filter(node -> node.host().zone() == sick)
                .map(node -> node.seat().address())
                .toList();
        List<Twinlog> reader =
                List.of(cluster.connectFrom(leader.host().zone(), options -> options.readFrom(sickSeats)));
        cluster.await(slowestOver(reader, SECOND));

        zones.falter(sick, USUAL, cluster.world().now());

        assertThat(cluster.await(timeOf(reader.getFirst().reads().getAsync(MEMORY, id("a")))))
                .isLessThan(70 * MILLISECOND);
    }

    @Test
    void theLeadStaysWhenTheLinksAmongAllZonesFalter() {
        assertTheLeadStaysWhenAllFalter(USUAL);
    }

    @Test
    @KnownBug(journal = "overfull-links-keep-no-lock-manager", failsWith = "the first leader's tenure")
    void soItDoesWhenTheyStallForLongerThanALeaderMayBeSilent() {
        assertTheLeadStaysWhenAllFalter(Stalls.regular(SECOND, 2 * SECOND, Direction.BOTH));
    }

    private void assertTheLeadStaysWhenAllFalter(Stalls stalls) {
        SimulatedNode leader = cluster.awaitLeader();
        long tenure = leader.node().cluster().leadership();
        List<Twinlog> clients = clientsOutside(leader.host().zone());
        for (int zone = 0; zone < 3; zone++) {
            zones.falter(zone, stalls, cluster.world().now());
        }

        cluster.await(slowestOver(clients, 10 * SECOND));

        assertThat(leader.node().cluster().leadership())
                .as("the first leader's tenure")
                .isEqualTo(tenure);
    }

    private List<Twinlog> assertQuickAfterTwoSeconds(int sick, Stalls stalls) {
        return assertQuickAfter(2 * SECOND, sick, stalls);
    }

    private List<Twinlog> assertQuickAfter(long toAdapt, int sick, Stalls stalls) {
        List<Twinlog> clients = clientsOutside(sick);
        zones.falter(sick, stalls, cluster.world().now());
        var _ = slowestOver(clients, toAdapt);
        assertQuickFor(clients, 4 * SECOND);
        return clients;
    }

    private void assertQuickFor(List<Twinlog> clients, long duration) {
        assertThat(cluster.await(slowestOver(clients, duration)) / MILLISECOND)
                .as("the slowest call's milliseconds")
                .isLessThanOrEqualTo(50);
    }

    private List<Twinlog> clientsOutside(int zone) {
        List<Twinlog> clients = IntStream.range(0, 12)
                .mapToObj(number -> cluster.connectFrom((zone + 1 + number % 2) % 3, options -> options))
                .toList();
        cluster.await(clients.getFirst()
                .tables()
                .createAsync(counters(memoryTable(MEMORY)).build()));
        var _ = slowestOver(clients, SECOND);
        return clients;
    }

    /** Each client writes and reads 20 times a second. It returns before the last answers. */
    private CompletableFuture<Long> slowestOver(List<Twinlog> clients, long duration) {
        List<CompletableFuture<Long>> times = new ArrayList<>();
        for (long end = cluster.world().now() + duration;
                cluster.world().now() < end;
                cluster.runFor(50 * MILLISECOND)) {
            for (Twinlog client : clients) {
                times.add(timeOf(increment(client, "a", MEMORY)));
                times.add(timeOf(client.reads().getAsync(MEMORY, id("a"))));
            }
        }
        return times.stream()
                .reduce((one, other) -> one.thenCombine(other, Math::max))
                .orElseThrow();
    }

    private CompletableFuture<Long> timeOf(CompletableFuture<?> call) {
        long start = cluster.world().now();
        return call.thenApply(_ -> cluster.world().now() - start);
    }
}
